# RTY-3: a message that expires during its call gives a needless notice after its gateway's failure

- **State:** open
- **Test:** `TestLateAcknowledgmentOfAnExpiredMessageGivesNoNotice` in `internal/gateway/group`
- **Known issue:** If a message expires during its call, and the member's gateway fails before it has stored the success, the group gets an `expired` notice although it has missed nothing. Keep the retention of a group's topics above its longest call.

What remains of the needless notices after [long calls](../group-coordinator.md#reading-a-blocked-topic). A handover or a gateway's planned stop gives none.

**Cause.** The stored cursor precedes the message. The worker's late acknowledgment names it by a digest, which the next owner can match only with a message that it reads.
The broker says only that a match has expired, and not how many. So the next owner has the same inputs as if a further message had expired undelivered, which needs the notice.

## No fix can remove every such notice

Take two runs that are equal until the end of one call, whose message has expired by then. In the first, the call succeeds, and the worker's result reaches only its gateway.
In the second, the worker dies just before it has done the work. In both, the worker and the gateway then fail, before any further write.

Every surviving process has the same state in both runs, whatever was stored before the call's end. So the next owner does the same in both.
In the second, the message is neither handled nor readable, which needs the notice. So the first gets it too. Storing each result before the next delivery does not help, since the gateway can fail before that write.
Without the expiry, the same uncertainty repeats the message. `TestExpiredMessageWithAnUnknownResultGivesANotice` has the required notice.

## A worker that survives

That proof does not cover this bug's test, in which the worker reports its success to the next gateway. But that report is not enough.
Let the gateway also have delivered an earlier message of another topic, which the worker has not handled, and which expires too. The stored cursor, the report and the broker's last expired match
are then the same as if that message had not matched the filter. Only the failed gateway knew the difference. So no rule of the next owner alone is safe.
`TestLateAcknowledgmentHidesNoOtherExpiredMessage` has that loss and two later ones.

The gateway would have to pass that knowledge on before it fails. No option was built:

| Option | Cost | Still a needless notice |
|---|---|---|
| Heartbeats store the digests and the end of each running call | A blocked topic in the report for each call | A call that no heartbeat has listed, as in the test, and any success whose ordinary acknowledgment dies with the gateway |
| Each delivery carries its range of the shard, and the worker keeps its results until the coordinator has confirmed them | New client frames, bytes in each delivery, and a client's cursor moves the group's | MQTT members, earlier SDKs, and a worker that dies too |

Either one moves a cursor without a read, where an error is a silent loss. The notice would still only mean that a message may be unhandled, which [the manual](../../docs/group-operations.md#gaps-behind-the-window) now says.
