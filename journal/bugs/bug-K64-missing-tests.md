# K64: some cases had no test

- **State:** no bug
- **Test:** `TestLargeAppendsDelayNoElectionOfAnotherShard` in `internal/testing/sim`, and `TestPubrecCompletesEarlierQoS0DeliveriesWithTLSFraming` in `internal/gateway/mqtt`

From the project's earlier records, which list gaps in coverage and no failing case. No case that has been added shows a bug, and two gaps remain. An independent model reviewer checked this entry.

| Gap | Now |
|---|---|
| A large append delays another shard's election | The test fails a leader while messages of 1 MiB on one shard fill links of 100 Mbit/s, and asserts 2 s for the topics of all shards |
| A PUBREC after QoS 0 deliveries over TLS | The test uses an in-memory socket that counts the overhead of TLS records, and no real TLS |
| The replication model lacks f = 2 and snapshots | Unchanged. The simulator's random runs cover both |
| Docker and Kubernetes | Never run; the README's limits say so |
