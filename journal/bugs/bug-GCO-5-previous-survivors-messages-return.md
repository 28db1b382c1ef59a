# GCO-5: the expired messages of a survivor of the previous release can return

- **State:** fixed
- **Test:** `TestSurvivorOfThePreviousReleaseFollowsARetentionRule` in `internal/catalog/processtest`
- **Symptom:** After a loss beyond f, the expired messages of a survivor that runs 8b2de0e become readable again if their retention rule is raised or unset, or the shard is re-created again.

Found by an independent model tester, against the fix of [ZCO-3](bug-ZCO-3-previous-survivor-ignores-rules.md). Before that fix they never expired, so it stays.

**Cause.** `hasRuleOutlastedArchives` uses only the current rules and generation.

**Untried, for lack of time.** Each replica could remember the filters that have expired. The shard's state cannot, since it must equal that of 8b2de0e until `finalize`.

**Closed.** The release after d4d5e483 enters only a cluster that is finalized at peer protocol 5, so no node of 8b2de0e and no shard of version 4 takes part. The test now asserts the right behavior of a survivor that runs d4d5e483.
