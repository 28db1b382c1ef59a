# ZCO-3b: a survivor of the previous release serves some messages after their rule's time

- **State:** fixed
- **Test:** `TestSurvivorOfThePreviousReleaseFollowsARetentionRule` in `internal/catalog/processtest`
- **Symptom:** After a loss beyond f, the messages of a survivor that runs 8b2de0e count as published at the re-creation. A filter that is wider than their retention rule gets them for the whole window.

What the fix of [ZCO-3](bug-ZCO-3-previous-survivor-ignores-rules.md) does not reach. Its test shows the wider filter on real processes.

## Why no complete fix is possible

The survivor's results have no log times. A message's only time is its gateway's wall clock, and a step of that clock must remove nothing (G1).
So a message from just before the loss and one from almost a rule's time before it can look the same. The first must stay for the rule's time, and then so does the second.

**Untried.** For a wider filter, the gateway could drop single matches and report their gap itself. Its read path has neither the rules nor a gap within a scan's result.

**Closed.** The release after d4d5e483 enters only a cluster that is finalized at peer protocol 5, so no node of 8b2de0e and no shard of version 4 takes part. The test now asserts the right behavior of a survivor that runs d4d5e483.
