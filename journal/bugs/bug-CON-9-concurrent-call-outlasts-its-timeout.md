# CON-9: a hung concurrent call keeps its topics for almost twice the timeout

- **State:** fixed
- **Test:** `TestConcurrentCallTimesOutFromItsOwnStart` in `cmd/hivelane`
- **Change:** With `WithConcurrency` or `--concurrency`, a call's timeout counts from its own start. It needs the new SDK.

It was found by an independent model tester: with a timeout of 10 s, the topic of a call that hung beside one of 9 s moved after 19 s.

**Cause.** The gateway does not know when a call starts, so it counts from the result of the previous delivery.

**Fix.** The SDK times each concurrent call, and ends its join as failed 100 ms after the timeout.
