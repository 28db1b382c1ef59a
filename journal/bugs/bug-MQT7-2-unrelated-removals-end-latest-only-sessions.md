# MQT7-2: removals on unrelated topics ended latest-only sessions

- **State:** fixed
- **Test:** `TestForgottenRemovalsOfOtherTopicsAreNoGapForLatestOnly` in `internal/gateway/mqtt`

An independent model tester found this regression of [MOB-2](bug-MOB-2-latest-only-keeps-stale-state.md)'s fix. A session missed a location without the retain flag while orders removed their status, and it ended. Go reported `lost`.

**Cause.** A shard had one bound for all of its forgotten tombstones, whichever topics they had.

**Fix.** It now has a bound for each hash of each level of their names. A reader is compared with the least bound of its literal levels, and of those of its latest-only rules.
A flag in the topic's record would cover neither filters nor absences that outlast the record. A hash of the whole name would be saturated by a few thousand trips.
[MQT7-2b](bug-MQT7-2b-removals-of-similar-topics.md) has what remains.

**Cost.** 18 KiB for a shard that has forgotten a tombstone, and 15 KiB in its snapshot section and inherited entry of version 7.
