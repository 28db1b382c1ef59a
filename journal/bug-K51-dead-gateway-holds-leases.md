# K51: a dead gateway's group members hold their topics for up to 3.5 s

- **State:** open
- **Test:** `TestGroupMovesTheTopicsOfADeadGateway` in `internal/testing/sim`
- **Known issue:** After a gateway's death, the topics of its consumer group members pause for up to 3.5 s.

From the project's earlier records. An independent model tester measured 3.56 s on real processes, and the test 2.8 s.

**Cause.** The others take over only when the gateway's heartbeat record has expired, after 3 s. A reset connection does not prove that the gateway has stopped delivering, so an earlier takeover could give one topic to two members.
The 3 s outlast a failover of the record's shard. With a timeout below 2 s, such a failover could instead pause every group whose heartbeats are there ([K32](bug-K32-group-waits-for-its-heartbeat-shard.md)). No fix was tried.

The record's other case, a shard that continued 49 s after a drain had timed out, was not run again. [K18](bug-K18-drain-timeout-repeats-call.md) is about that drain.
