# GRP7-6d: a failed message can still expire without a dead letter

- **State:** open
- **Test:** `TestFailedMessageOfAGroupWithoutMembersOutlastsItsGateway` in `internal/gateway/group`
- **Known issue:** A failed message can expire with a gap notice, and no dead letter, if its group has no member then and the last one's gateway has restarted, if its retry is queued inside an MQTT client, if a new retention rule leaves no time, or if a shard needs over 2,048 dead letters per 20 s until the expiry. Under a rule or after a loss beyond f, so can one whose timestamp was older than its retention at its first failure.

What remains of [GRP7-6b](bug-GRP7-6b-group-without-members.md). The test runs the first case; the others follow from `retention.go`.

| Case | Cause |
|---|---|
| No member and no gateway | The time of the check is only in that gateway's memory. |
| An MQTT client's queue | MQTT has no recall, so `hasExpiringDelivery` skips such a member. |
| A new rule | A dead letter needs a reread, which finds nothing once the rule has removed the message. |
| Too many at once | `hasRoomForDeadLetter` keeps a shard's report within the coordinator's limit. |
| An old timestamp | [GRP7-6c](bug-GRP7-6c-old-timestamp-of-a-failed-message.md) fixed it for the window. A rule, and the archive of a loss, count outages, so log time gives no age for them. |

**Left to try.** For the first case, the coordinator could store the time and the request of the check, and its leader could ask any gateway to run it.
For the others, the owner could read a message at its first failure, and store it as a hidden dead letter that appears at its expiry unless a success has removed it. GRP7-6b has the cost of that.
