# QFX-2: a banned subject's will can precede its cancellation

- **State:** documented, and no fault of the server: those wills were due before their shard had the ban, like a publish in flight.
- **Test:** `TestWillThatWasDueBeforeABanIsPublished` in `internal/broker`
- **Behavior:** If a subject is banned during a shard's outage, its wills that fell due in the outage's first 0.5 s can still be published afterwards. So can those that fall due before the shard's next leader has the ban.

Found by an independent model tester: 9 and 11 of 300 wills followed a confirmed ban when two paused brokers continued. A trace showed two causes, of which [QFX-2b](bug-QFX-2b-new-leader-awaits-the-sweep.md) is fixed.

**Cause.** A leader's log time continues until it notices that it has no majority, which took 0.25 s in the simulator. Any entry with that time publishes the wills that are due by then: one that the leader has already appended, or else the first of the next term.
Those wills were due before the ban.

## Why no fix is possible

This is reasoned from that trace, in which the entry was in the log before the ban in 4 of 25 such runs. Some entry must publish a will, and the majority can fail right after it was sent. A next leader that has the entry cannot tell whether it was committed
and the will delivered. If it was, dropping the will would reuse its position (G4), and withholding it would leave a gap (B3). A second entry that confirms the first has the same window.

An independent model reviewer accepted that argument only for an entry that was appended before the ban. The first entry of the next term was [UNL-32b](bug-UNL-32b-will-follows-a-ban-after-an-outage.md), which is fixed.
