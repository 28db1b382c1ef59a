# KIT-2: a save after `Close` omits the running call

- **State:** fixed
- **Test:** `TestSaveAfterCloseCoversTheRunningCall` in `client`
- **Change:** `SaveCheckpoint` after `Subscription.Close` waits for a running handler, so its message is not repeated.

Found by an independent model tester.

**Cause.** `Close` does not wait for the handler, and the save copied the cursor before the call had returned. The save now waits for the Conn's callbacks first, as its answer did anyway.
