# K64: some cases have no test

- **State:** open
- **Test:** `TestLargeAppendsDelayNoElectionOfAnotherShard` in `internal/testing/sim`
- **Known issue:** No test covers a PUBREC after QoS 0 deliveries over TLS. The replication model lacks f = 2 and snapshots, and the Docker and Kubernetes files have never run.

From the project's earlier records. One of the gaps is closed: the test fails a leader while messages of 1 MiB on one shard fill links of 100 Mbit/s, and asserts 2 s for the topics of all shards.

The others remain. They are gaps in coverage without a known failing case, so no test can be marked as expected to fail for them. The simulator's random runs cover f = 2 and snapshots.
