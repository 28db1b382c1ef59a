# GRP7-1b: a failure after the end of its join is not always counted

- **State:** fixed
- **Test:** `TestSecondHandoverKeepsTheRetryDelayOfALateFailure` in `internal/gateway/group`

What remained of [GRP7-1](bug-GRP7-1-restart-drops-retry-delay.md). A call failed after its gateway's restart, and its shard changed owners again just then. In 3 of 20 timings, the attempt was repeated at once, and not counted.

**Cause.** The owner keeps a late failure only in `Member.lateFailures` until it has read the message, and a handover did not pass that map on.

**Fix.** The heartbeat that gives up a shard returns those failures to the coordinator, with the rest of their delays.

**Rejected.** The owner could leave the result unconfirmed until it has applied it. The next owner would then also get the later results again, on top of a progress that includes them.

**What stands.** A gateway that dies in that moment loses the failure, like any result that it has not stored. [GRP7-1c](bug-GRP7-1c-late-failure-of-a-batch.md) has the case of a batch.
