# XCO-1: an upgrade paused shards that had once been re-created

- **State:** fixed
- **Test:** `TestInheritingShardIsNotBlockedAfterAnAlignedTick` in `internal/broker/topic`
- **Change:** None: no release had this bug.

Found by an independent model tester, against the fix of [UPG-1b](bug-UPG-1b-divergence-before-the-takeover.md). With 10 expiring sessions per second, a rolling upgrade caused 183 additional snapshots and pauses of 4.4 s.

In an inheriting generation, the guard assumed a hidden deadline at any log time. So each expiry blocked the replica before its reset had taken effect, and the next snapshot hid the deadlines again.

That case is removed. What it covered is [UPG-1d](bug-UPG-1d-stale-inherited-deadline.md).

`upgrade_after_recreation.py` now pauses for at most 0.1 s, at 10 and 40 sessions per second.
