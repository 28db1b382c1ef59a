# FSD-3: a join during a takeover skips the wait for a running call

- **State:** fixed
- **Test:** `TestTakeoverThatEndsEarlyLeavesItsWaitToTheNextHolder` in `internal/gateway/group`
- **Change:** See TRE-2c.

The rest of [TRE-2c](bug-TRE-2c-takeover-overlaps-a-running-call.md), found by an independent model tester: while 60 members joined after a gateway's death, up to 21 shards of a running batch moved.

**Cause.** A lease that was revoked before its first read of the running record was released like any other, so the next holder saw no takeover.

**Fix.** Every release between a takeover and the first delivery marks the lease, and the next holder reads the record.
