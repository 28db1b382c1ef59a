# GRP7-6b: a failed message can still expire without a dead letter

- **State:** open
- **Test:** `TestFailedMessageOfAGroupWithoutMembersBecomesADeadLetter` in `internal/gateway/group`
- **Known issue:** A failed message can expire with a gap notice, and no dead letter, if its group has no member then, if its retry is queued inside an MQTT client, if a new retention rule leaves no time, or if its timestamp was older than the window at its first failure.

What remains of [GRP7-2](bug-GRP7-2-rule-change-misses-failed-messages.md), [GRP7-3](bug-GRP7-3-shutdown-makes-dead-letters.md) and [GRP7-6](bug-GRP7-6-queued-retries-expire.md). The test runs the first case; the others follow from `retention.go`.

| Case | Cause |
|---|---|
| No member | Only a member's strand gives a message up. The shard expires it regardless of its failures. |
| An MQTT client's queue | MQTT has no recall, so `hasExpiringDelivery` skips such a member. |
| A new rule | A dead letter needs a reread, which finds nothing once the rule has removed the message. |
| An old timestamp | Unless a shutdown's archive gives the age, `computeTimeToGiveUp` has no usable one, and sets no limit. |
