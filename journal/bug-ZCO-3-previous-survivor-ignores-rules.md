# ZCO-3: a survivor of the previous release serves messages that a retention rule has expired

- **State:** open
- **Test:** `TestSurvivorOfThePreviousReleaseFollowsARetentionRule` in `internal/catalog/processtest`
- **Known issue:** After a loss beyond f, a survivor that runs 8b2de0e serves its messages for the whole window, whatever the retention rules.

Found by an independent model tester, against the fix of [COP-6b](bug-COP-6b-survivor-of-the-previous-release.md). 8b2de0e does not age its archives.

Resumes always got those messages. New readers now do too, since they no longer skip that survivor. That fix stays, because skipped messages are worse.

**Untried.** A gateway could drop such a survivor's messages once the new generation is older than their rule.
