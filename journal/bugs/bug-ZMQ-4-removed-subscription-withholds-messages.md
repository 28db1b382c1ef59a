# ZMQ-4: a removed subscription's queued messages stayed in memory

- **State:** fixed
- **Test:** `TestSubscriptionThatIsRemovedInItsBatchWithholdsNothing` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester, in the fix of [PHO-2](bug-PHO-2-wildcard-retained-follows-queued.md). An idle connection kept 500 KB more after each round.

**Cause.** A SUBSCRIBE and an UNSUBSCRIBE in one batch left the subscription waiting for its retained message, so its queued messages were withheld after its removal.

**Fix.** A removed subscription waits for nothing.

**Scripts.** `removed_subscription_keeps_withheld.py` and its control hold.
