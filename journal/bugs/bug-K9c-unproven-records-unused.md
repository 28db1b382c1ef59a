# K9c: a surviving leader discarded the sessions and checkpoints at the end of its log

- **State:** fixed
- **Test:** `TestSurvivingLeaderPassesOnAcknowledgedRecordsThatItHasNotApplied` in `internal/broker`
- **Change:** A loss beyond f keeps the writes of sessions, wills and checkpoints in the log of the survivor that is inherited, also those that it cannot prove committed. It needs an upgraded survivor and no `finalize`.

Found in a review of the proof of [K9](bug-K9-state-reverts-beyond-f.md). It was reproduced in the deterministic harness, and not on real processes.

A follower acknowledges a write about 20 ms before its leader learns of the commit. If only the leader survived, it discarded those entries, because another leader might have replaced them.

That matters only for messages, whose positions must not be reused. A record has no position, and the writer of a replaced entry got no outcome for it, so the write may take effect.
A fenced replica now applies those writes, except one that would publish a will.
