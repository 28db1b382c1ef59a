# PHO-2: a wildcard's repeated SUBSCRIBE sent a retained message after its successors

- **State:** fixed
- **Test:** `TestRepeatedWildcardSubscribeKeepsTheOrderOfQueuedMessages` in `internal/gateway/mqtt`
- **Change:** A client that is behind and repeats a SUBSCRIBE gets each retained message before the later messages of its topic. The gateway fetches its queued messages again, so one that has expired since gives a gap.

Found by an independent model tester: `2, 3`, and then the retained 1.

**Cause.** The scan started at cursors that had passed the backlog, and its messages joined the end of it.

**Fix.** The SUBSCRIBE removes the subscription's live messages from the backlog and moves its cursors back (`rewindQueuedMessages`). Those before a queued gap notice stay.
That precedes the save of the SUBSCRIBE, since a QoS 2 delivery during that save would follow the SUBACK (`TestQoS2DeliveryDuringTheSaveOfASubscribeFollowsTheRetainedMessage`).
Inserting the retained message into the backlog was tried first, and failed: a prompt client empties the backlog before the page arrives.

**Scripts.** `wildcard_retained_follows_queued.py` and its control hold.
