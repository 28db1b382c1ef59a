# ZCO-3: a survivor of the previous release served messages for the whole window, whatever their rule

- **State:** fixed
- **Test:** `TestSurvivorOfThePreviousReleaseFollowsARetentionRule` in `internal/catalog/processtest`
- **Change:** After a loss beyond f, a topic, or a filter within a retention rule, gets no message from a survivor of 8b2de0e once the re-created shard is older than that rule. It needs an upgraded gateway and leader.

Found by an independent model tester, against the fix of [COP-6b](bug-COP-6b-survivor-of-the-previous-release.md).

**Cause.** 8b2de0e does not age its archives.

**Fix.** An upgraded replica whose generation is older than the rule reports all earlier ones as expired. The gateway then skips them, as for [ZCO-2](bug-ZCO-2-previous-survivor-undoes-a-purge.md).
[ZCO-3b](bug-ZCO-3b-previous-survivor-has-no-ages.md) remains.
