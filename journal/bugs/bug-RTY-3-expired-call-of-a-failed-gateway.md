# RTY-3: a message that expires during its call gives a needless notice after its gateway's failure

- **State:** open
- **Test:** `TestLateAcknowledgmentOfAnExpiredMessageGivesNoNotice` in `internal/gateway/group`
- **Known issue:** If a message expires during its call, and the member's gateway fails before it has stored the success, the group gets an `expired` notice although it has missed nothing. Keep the retention of a group's topics above its longest call.

What remains of the needless notices after [long calls](../group-coordinator.md#reading-a-blocked-topic). A handover or a gateway's planned stop gives none.

**Cause.** The stored cursor precedes the message. The worker's late acknowledgment names it by a digest, which the next owner can match only with a message that it reads.
The broker says only that a match has expired, and not how many. So the next owner has the same inputs as if a further message had expired undelivered, which needs the notice.

**Options, neither built.** Heartbeats could store the digests and the end of each long call, or deliveries could carry their cursors for the late acknowledgment.
Both leave the case in which the ordinary acknowledgment dies with the gateway: the worker then keeps no record of the call.
