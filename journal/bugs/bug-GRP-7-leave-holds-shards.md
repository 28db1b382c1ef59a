# GRP-7: a leaving member stopped all of its shards until its slowest call returned

- **State:** fixed
- **Test:** `TestConsumerGroups` in `cmd/hivelane`
- **Change:** The shards of a leaving SDK or `sub` member move at once, except those in a running call. It needs this release's SDK; GroupJoined and LeaveGroup each gain an optional byte.

Found by an independent model tester at 8b2de0e. The other shards waited 11.8 s for one call.

**Cause.** The gateway learned of the leave only after the last call had returned.

**Fix.** When the consumer starts to stop, for its context, a fatal error or a panic, the SDK sends a LeaveGroup with `is_drain`, if the gateway has announced it.

`leave_holds_all_shards.py` and its control exit with 0; the other topics waited 0.1 s. The test timed out without the fix.
