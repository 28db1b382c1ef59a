# DUR-4: one frozen disk blocks a start, a repair or the readers

- **State:** fixed
- **Test:** `TestFrozenDiskBlocksNoStartAfterAShutdown`, `TestFrozenDiskBlocksNoStartAfterAPowerCut`, `TestFrozenDiskBlocksNoRepair`, `TestFrozenMessageFilesBlockNoReaderAfterAPowerCut` and `TestShardWaitsForSlowDisksThatHaveItsOnlyFiles` in `internal/testing/sim`
- **Change:** `status` has the node state `loading`, the problem `loading` and the field `loading_bytes`.

Found by an independent model tester, with one host whose files did not answer at its start. After a shutdown, all 16 shards stayed unavailable. After a crash, its shards were not repaired. After a power cut with `--save all`, no resumed subscriber got a message. `status` listed the host as up.

**Cause.** A broker reports to the catalog before it has read its states, so it never counted as down, and a shard waited for it without a timeout. A broker that was reading messages made readers wait, also without one.

**Fix.** The catalog repairs around a broker that is still reading its states after the repair delay. A shard starts without it once most members have reported: after 5 s for a shutdown, and after 30 s for a power cut. The late broker then serves its messages as an earlier survivor. A shard whose only files are on slow disks still waits. A holder whose disk has not answered for 30 s copies a stopped archive from the others, and the readers of a lost generation skip it.

**Failed attempt.** A broker's first complete report also started a round of planning. That added learners to a shard just before its fence, and the readers then waited for those empty survivors (11 of 40 seeds of an existing test).

**Cost.** A restart whose states take longer than `--repair-delay` to read now moves replicas, as a slow restart of the process does. After a power cut, the slow broker's newer state is given up, within the 15 s that one disk may lack.
