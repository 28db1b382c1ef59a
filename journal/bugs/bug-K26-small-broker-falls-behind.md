# K26: a small broker that was paused while the others filled up left its shards without redundancy

- **State:** fixed
- **Test:** `TestHostFailsBesideReplicasWithoutTheMemoryToCatchUp` in `internal/testing/sim`
- **Change:** The memory limit of a paused, cut-off or crashed broker goes on limiting the clients of its shards until its replicas have moved, so that it can catch up. The failure of a small broker therefore no longer raises the cluster's capacity. It needs upgraded leaders and no `finalize`.

From the project's earlier records. In the simulator, 12 of 32 topics accepted no publish 5 s after a second host had stopped.

**Cause.** The fullest member refuses for its group, but its credit was forgotten with its link. The others then stored more than it could hold.

**Fix.** Each broker computes the credit of an unreachable one, from its last limit and the sizes of its shards. Leaders announce those sizes during the fault.
[repair-memory.md](../repair-memory.md) had rejected an estimate from the last credit or the count of replicas, which refuses too much with uneven shards. The sum of the sizes refuses what the broker itself would.

**Results.** On real processes, `pub` offered 307 MB to two hosts of 1 GiB and one of 256 MiB, in one run each:

| The small host during that | Stored before | Incomplete shards of 32 | Stored now | Incomplete shards |
|---|---|---|---|---|
| Runs | | | 211 MB | 0 |
| Is paused | 307 MB | 8 | 211 MB | 0 |
| Is dead, and restarts afterwards | 307 MB | 14 | 212 MB | 0 |

`TestBrokerRestartsBesideReplicasWithoutTheMemoryToCatchUp` needs an overfilled broker for its vote floors, so it now turns this credit off.

A broker that never returns, and whose replicas fit nowhere else, stays one of its groups' f failures. `status` reports that as `no_room`.
