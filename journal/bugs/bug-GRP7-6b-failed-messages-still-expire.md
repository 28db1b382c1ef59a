# GRP7-6b: a failed message can still expire without a dead letter

- **State:** open
- **Test:** `TestFailedMessageOfAGroupWithoutMembersBecomesADeadLetter` in `internal/gateway/group`
- **Known issue:** A failed message can expire with a gap notice, and no dead letter, if its group has no member then, if its retry is queued inside an MQTT client, or if a new retention rule leaves no time. Under a rule or after a loss beyond f, so can one whose timestamp was older than its retention at its first failure.

What remains of [GRP7-2](bug-GRP7-2-rule-change-misses-failed-messages.md), [GRP7-3](bug-GRP7-3-shutdown-makes-dead-letters.md) and [GRP7-6](bug-GRP7-6-queued-retries-expire.md). The test runs the first case; the others follow from `retention.go`.

| Case | Cause |
|---|---|
| No member | Only a member's strand gives a message up. The shard expires it regardless of its failures, like the rest of the backlog. |
| An MQTT client's queue | MQTT has no recall, so `hasExpiringDelivery` skips such a member. |
| A new rule | A dead letter needs a reread, which finds nothing once the rule has removed the message. |
| An old timestamp | [GRP7-6c](bug-GRP7-6c-old-timestamp-of-a-failed-message.md) fixed it for the window. A rule, and the archive of a loss, count outages, so log time gives no age for them. |

**The shard cannot do it alone.** `Apply` must not read the stream, since a replica that backfills lacks parts of it.

**Left to try.** The owner could read a message at its first failure, and store it as a hidden dead letter that appears at its expiry unless a success has removed it, as a redelivered one does. That covers all four cases.
It costs a reread and two log entries for each failed message. It also needs a quota of its own, or a dependency's outage would fill that of the real dead letters, and such a dead letter would have no notification.
