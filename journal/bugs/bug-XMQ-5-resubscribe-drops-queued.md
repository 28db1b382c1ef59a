# XMQ-5: a repeated SUBSCRIBE dropped queued messages that had left the window

- **State:** fixed
- **Test:** `TestRepeatedSubscribeKeepsQueuedMessagesThatHaveLeftTheWindow` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester. A client that had resumed within the window got 61 of 100 messages, and then a gap.

**Cause.** An attempt at [PHO-2](bug-PHO-2-wildcard-retained-follows-queued.md) fetched the queued messages again.

**Fix.** That attempt was undone, since a loss is worse than its bug.

**Scripts.** `resubscribe_drops_queued.py` and its control hold.
