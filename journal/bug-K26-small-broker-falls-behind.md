# K26: a small broker that was paused while the others filled up leaves its shards without redundancy

- **State:** open
- **Test:** `TestHostFailsBesideReplicasWithoutTheMemoryToCatchUp` in `internal/testing/sim`
- **Known issue:** If a broker with less memory per replica is paused while the others fill up, its shards can refuse publishes, and one more failure stops some of them, until messages expire or memory is added. Give all hosts equal memory. A failed replica for which no broker has room is not rebuilt.

From the project's earlier records. In the simulator, 12 of 32 topics accepted no publish 5 s after a second host had stopped. It was not run on real processes, and no fix was built.

Three copies of the stored state do not fit in the cluster then. Each way out breaks a promise:

| Option | Breaks |
|---|---|
| Acknowledge with the one copy that can be made | The majority |
| Let the small broker exceed its limit | The memory bound, and then its process |
| Refuse during the pause what the absent broker could not hold | The 2 s pause, in a tolerated fault |
| Evict messages | The window |
| Let the small broker store only the new log entries | The memory bound, once the log has filled it. Until then, a crash of the leader would leave those entries on a replica that has no state and cannot lead |

The refusals are those of a full broker: without the pause, the same load would have been refused earlier. `status` reports `no_room`. [repair-memory.md](repair-memory.md) has the earlier attempts.
