# STA9-3: two of three data directories did not resume if one was on the absent broker's machine

- **State:** fixed
- **Test:** `TestShardsResumeWithADirectoryOnTheAbsentBrokersMachine` and `TestPausedBrokerSharesNoShardWithADirectoryThatMovedToItsMachine` in `internal/catalog/control`

An independent model tester found it, in 5 of 5 runs on real processes: after a shutdown, a power cut and a restore. A volume or a pod that moves can cause it, and so can a backup that is restored on the two remaining machines in another order. All 16 shards were unavailable after 45 s, `recover` reported 16 re-created shards and changed nothing, and the moved host did not exit at SIGTERM. With a third machine, the shards resumed in 1.3 s with all data. With the directory on a new machine instead, they resumed in 3 of 3 runs. bd582c56 has the bug too.

**Cause.** A new generation needs a full group, in which a vacant slot stands for the absent broker. `buildSlots` refused that slot, since the broker's recorded machine is that of a live slot. The group stayed short, and `planPlacement` skipped the shard.

**A rejected attempt.** If `buildSlots` ignores the machine of a broker that is `Down`, the test's shards resume. But `findFounder` then makes that broker's last process a founder, and `Down` does not prove that the process has ended. In the controller's harness, a paused broker that was declared lost shared all 64 new groups with the moved broker on its machine. Those two are a majority, against B1. Without `recover`, that run re-created nothing; a broker that misses a shutdown was not tried.

**Fix.** If no other broker completes the group, that slot gets a placeholder: a process ID that no process has, on record as a gone predecessor of the absent broker. It never votes, and the repair replaces it like any dead voter once there is a third machine. The record has no new field.
