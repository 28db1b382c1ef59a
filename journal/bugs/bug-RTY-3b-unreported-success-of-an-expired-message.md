# RTY-3b: an unreported success of an expired message gives a needless notice

- **State:** open
- **Test:** `TestUnreportedSuccessOfAnExpiredMessageGivesNoNotice` in `internal/gateway/group`, `TestUnsavedPubackOfARemovedMessageGivesNoNotice` in `internal/gateway/mqtt`
- **Known issue:** If a gateway fails before it has stored an acknowledgment, and the message expires or is purged before it can be repeated, a group or an MQTT session gets a gap although it has missed nothing. Only an SDK worker that survives reports its success again. Keep a topic's retention above a group's longest call, and above a session's 10 s between saves plus its reconnect.

What remains of [RTY-3](bug-RTY-3-expired-call-of-a-failed-gateway.md).

## No fix can remove every such notice

Take two runs that are equal until the end of one call, whose message has expired by then. In the first, the call succeeds, and the worker's result reaches only its gateway.
In the second, the worker dies just before it has done the work. In both, the worker and the gateway then fail, before any further write.

Every surviving process has the same state in both runs, whatever was stored before the call's end. So the next owner does the same in both.
In the second, the message is neither handled nor readable, which needs the notice. So the first gets it too. Storing each result before the next delivery does not help, since the gateway can fail before that write.
Without the expiry, the same uncertainty repeats the message. `TestExpiredMessageWithAnUnknownResultGivesANotice` has the required notice.
The same holds for an MQTT session, whose PUBACK reaches only its gateway.

## Where a surviving worker's success does not count

The proof does not cover these cases. In all but the last, a message that has not expired is repeated instead.

| Case | Reason |
|---|---|
| An MQTT member | The protocol has no late acknowledgment |
| A call of under 1 s whose acknowledgment dies with the gateway | The SDK keeps only slow calls |
| Another call of the worker has used half of its timeout | The worker may be hung, so it joins again only after that call. Its finished calls hold their shards for at most 3 s |
| The broker cannot list the gap | It has over 64 topics or a redelivery, or the shard has over 65,536 topics. Or the replica has forgotten too many topics since, or has started from a snapshot after that |
