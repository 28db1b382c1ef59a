# COG-10: calls within the timeout timed out

- **State:** fixed
- **Test:** `TestCallsWithinTheTimeoutDoNotTimeOut` in `internal/testing/sim`

An independent model tester ran concurrent batches of 1.3 s under a timeout of 2 s. The member timed out, and messages were repeated.

**Cause.** The gateway timed its oldest pending delivery, which can wait in the SDK for a whole call before its own.

**Fix.** The SDK knows when each call starts, and says in its join that it times them. The gateway then does not.

**Cost.** Go programs must be rebuilt.
