# KIT-6: the acknowledgment of a fast call waits for the whole next call

- **State:** fixed
- **Test:** `TestAcknowledgmentDoesNotWaitForTheNextCall` in `client`
- **Change:** The SDK acknowledges a group's call within a millisecond, however long the next call takes.

Found by an independent model tester: a gateway's death 5 s into a slow call also repeated the fast one before it.

**Cause.** Only the end of a later call sent a held acknowledgment. A timer now does too.
