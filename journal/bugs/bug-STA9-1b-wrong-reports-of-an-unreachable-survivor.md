# STA9-1b: `status` and `recover` misreported a shard whose last survivor was unreachable

- **State:** fixed
- **Test:** `TestStatusListsTheLossOfAStoppedShardsLastSurvivor`, `TestRecoveryCountsAShardThatWaitsForASurvivorAsBlocked` and `TestStatusNamesARunningSurvivorThatItsLeaderCannotReach` in `internal/catalog/control`, and `TestReportShowsAnInheritanceWithoutTheFinalState` in `internal/broker`
- **Change:** A replica's report has `missed_stop`, and the catalog's record of a shard `loss_unix_seconds`. The previous release ignores both.

The model that fixed [STA9-1](bug-STA9-1-unreachable-holder-is-given-up.md) noted it. If `recover` named a stopped shard's last survivor once the re-creation had begun, `status` omitted `messages_lost`. An earlier `recover` counted that shard as re-created, although it then waited. And `status` did not name a survivor that the catalog reached and the shard's leader did not.

**Cause.** `BuildStatus` judged a re-creation by what the catalog had expected at its start, `StoppedGeneration`. `EstimateLossImpact` did not know that a leader waits too.

**Fix.** A replica reports that its inheritance has ended without the shutdown's final state, whatever the cause. The catalog records the time, so the hour of `messages_lost` also follows a long wait.
`recover` counts a shard as blocked if a survivor is unreachable or partitioned and no other one has the final state. It counts it as re-created if it gives up one survivor and an older one remains. `status` names both ends of a broken link between a leader and a survivor.

**A replaced test.** The first test of the count paused a broker and built the view at once, so nothing could have shown the pause. The command polls the brokers first. The test now passes that result, adds a partition, and requires the exact count.

**Limit.** The estimate cannot know the new leaders. Beside a partial partition it counted 7 shards as blocked, of which 1 waited in one run and 7 in another.
