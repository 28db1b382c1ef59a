# ZGR-9: a gateway that resumes takes a member's failover for a crash

- **State:** fixed
- **Test:** `TestRunningCallKeepsItsShardThroughAFault` in `internal/testing/sim`
- **Change:** A group's member that leaves a paused gateway counts no failed attempt, and the shards of the SDK's running calls wait for them.

The rest of [TRE-2c](bug-TRE-2c-takeover-overlaps-a-running-call.md), found by an independent model tester with a pause of 2 to 3 s.

**Cause.** The gateway resumed before its heartbeat had expired, found the connection closed, and released the shards as after a crash.

**Fix.** A close within 1 s after a pause of 600 ms counts as a move. A real crash at that time counts no attempt.
