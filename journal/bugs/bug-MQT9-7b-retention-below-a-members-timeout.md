# MQT9-7b: with a retention of seconds, a waiting message expired before its dead member was replaced

- **State:** fixed
- **Test:** `TestFailedMessageWithARetentionOfSecondsOutlastsItsGateway`, `TestFailedMessageUnderAShortRuleOutlastsItsGateway` and `TestDelayThatEndsShortlyBeforeTheExpiryIsFollowedByAnAttempt` in `internal/gateway/group`

What remained of [MQT9-7](bug-MQT9-7-idle-group-is-announced-late.md), whose members had asked for retries after an hour. [MQT9-7c](bug-MQT9-7c-gateway-dies-before-a-last-attempt.md) remains.

**Cause.** The announcement takes 1.5 to 2 s, and the member's timeout another 1.5 s or 3 s, while the margin is a fifth of the retention. In the harness, a kill lost the dead letter at 10 of 18 times under a rule of 5 s, and at 3 under one of 10 s, for a member with the longer timeout.

**Fix** (`gateway/group/retention.go`). A message whose delay ends after its usual time to be given up has no attempt left. It is now given up 3.5 s or 5 s before its expiry, if that is earlier, but not before half of its retention. Without that limit, seed 18 of `TestGroupsWithMQTTMembersUnderFaults` failed, whose checker allows no earlier dead letter.

**Cost.** Below a retention of 25 s, or 50 s with a short timeout, such a dead letter comes up to 4 s earlier. No message loses an attempt.
