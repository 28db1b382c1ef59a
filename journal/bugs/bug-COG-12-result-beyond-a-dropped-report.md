# COG-12: a call's result beyond a dropped report makes the next owner panic

- **State:** fixed
- **Test:** `TestResultBeyondTheStoredProgressIsDeliveredAgain` in `internal/gateway/group`

An independent model tester suspected it from the code. The test, which sends the coordinator such a result, showed the panic. No run of real processes has.

**Cause.** The coordinator drops a report above its limits, but passes on the results of its calls. Such a result's failure can end after the stored cursor, and the next report would then skip unread messages.

**Fix.** The owner drops a failure that ends after its front. That message's attempts start again.
