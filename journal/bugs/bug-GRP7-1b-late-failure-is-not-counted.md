# GRP7-1b: a failure after the end of its join is not always counted

- **State:** open
- **Test:** `TestSecondHandoverKeepsTheRetryDelayOfALateFailure` in `internal/gateway/group`
- **Known issue:** If a call fails after its gateway's restart, and its shard changes owners again just then, the attempt is repeated without its retry delay and is not counted. If a batch fails after such a restart, only each topic's first message counts the attempt.

What remains of [GRP7-1](bug-GRP7-1-restart-drops-retry-delay.md). The test runs the first case; the second follows from the SDK's code.

**Cause.** The owner keeps a late failure only in `Member.lateFailures` until it has read the message, and a handover does not pass that map on. The SDK's `addFailure` names only the first message of each topic. The others wait behind that one, so they keep the delay.
