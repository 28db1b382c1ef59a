# STA9-1b: `status` and `recover` misreport a shard whose last survivor is unreachable

- **State:** open
- **Test:** `TestStatusListsTheLossOfAStoppedShardsLastSurvivor` and `TestRecoveryCountsAShardThatWaitsForASurvivorAsBlocked` in `internal/catalog/control`
- **Known issue:** If `recover` names a shard's last survivor after a shutdown, once the re-creation has begun, the command reports the loss, but `status` omits `messages_lost`. An earlier `recover` can count that shard as re-created, although it then waits for the survivor.

The model that fixed [STA9-1](bug-STA9-1-unreachable-holder-is-given-up.md) noted both. The tests restart four of six brokers after a shutdown, pause one, and declare the two absent ones lost. That counts 13 shards as re-created and none as blocked, and 4 then wait. A second declaration names the paused broker and counts those 4 as erased, but the status lists no loss.

**Cause.** `BuildStatus` takes a re-creation for a loss only if `StoppedGeneration` is 0. The catalog sets that field when the re-creation begins, and keeps it when the last survivor is declared lost. `EstimateLossImpact` counts a holder as blocking only if it is not live, and a paused one is live until its session times out.

No fix has been tried.
