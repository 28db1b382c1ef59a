# QFX-2: a banned subject's will can precede its cancellation

- **State:** open
- **Test:** `TestBanCancelsAWillThatFallsDueInAnOutage` in `internal/broker`
- **Known issue:** If a subject is banned during a shard's outage, its wills that fell due in the outage's first 0.5 s can still be published afterwards.

Found by an independent model tester: 9 and 11 of 300 wills followed a confirmed ban when two paused brokers continued.

**Cause** (not traced). The leader has probably appended the entry that publishes them before the ban, and commits it after the outage. Without an outage, a ban 200 ms before the due time cancelled 10 of 10 simulated wills.

No fix was tried.
