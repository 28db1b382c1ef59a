# ARC7-2: the copies of archives that `finalize` starts overfill the brokers

- **State:** fixed
- **Test:** `TestCopiesOfArchivesAtTheFinalizationRefuseNoPublish` in `internal/testing/sim`

Found by an independent model tester of the fix for UNL-12. Replicas had moved since a shutdown of 9bf675b9. At `finalize`, the brokers went from 60% to 86% of their memory, and refused publishes for 6 s.

**Cause.** Before version 7, archives stay behind when replicas move. At `finalize`, all members copied theirs at once, without a decision of the placement, and while their brokers still held the archives of other shards. The only limit was the backfill's 92%.

**Fix.** A replica that has served before version 7 starts a copy only while its broker is below the placement's 68%, with the messages that are still due. It fetches one snapshot at a time, since only that tells an archive's size. In the test, the peak fell from 83% to 69%. The copies of later members keep the higher limit, since the placement has counted them.

**Cost.** A broker can pass 68% by one archive. A broker that stays above it copies nothing, and its shards count as under-replicated until it has room or the archives expire. The holders keep those messages meanwhile, as in 9bf675b9.
