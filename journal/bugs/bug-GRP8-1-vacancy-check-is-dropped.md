# GRP8-1: a group without members drops its check, and failed messages expire

- **State:** fixed
- **Test:** `TestVacancyCheckContinuesUntilTheShardHasRoomForMoreDeadLetters`, `TestVacancyCheckOutlastsAnIsolationOfItsGateway` and `TestVacancyCheckFollowsANewRetentionRule` in `internal/gateway/group`

An independent model tester found three ways in which [GRP7-6b](bug-GRP7-6b-group-without-members.md)'s fix stored no dead letter, or too few.

| ID | Trigger | Result |
|---|---|---|
| GRP8-1 | 3,000 failed messages of one shard are due together | 2,078 to 2,344 dead letters |
| GRP8-4 | The gateway is isolated for 7 s when the check is due | 0 of 20 |
| GRP8-5 | A retention rule is set after the last worker has left | 0 of 20 |

**Cause.** The check ran once, at a time that was computed once, whatever came of it. A give-up that was unfinished when its member closed counted as having no due time.

**Fix.** A check lasts until the group is gone, it has a member, or a placeholder has received its failures. Otherwise it is repeated after 2 s, for one window at most.
An unfinished give-up is due at once. A waiting check compares the rules as often as a member does, and a change starts it.

**Rejected.** Joining repeatedly until the expiry, whatever the result, is simpler. But a returning worker would then wait for a handover half of the time, also after the last dead letter.

**Cost.** A timer per heartbeat interval for each group with a waiting check. While dead letters wait for room, a placeholder is a member for 2 s of every 4 s.
