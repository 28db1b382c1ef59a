# UNL-32b: a term's first entry publishes a banned subject's will

- **State:** open
- **Test:** `TestFirstEntryOfATermPublishesNoWillOfABannedSubject` in `internal/broker`
- **Known issue:** If a subject is banned during a shard's outage, a will that fell due in the outage's first 0.5 s can be published when the shard returns.

The part of [QFX-2](bug-QFX-2-will-precedes-the-bans-sweep.md) that its argument does not cover, by an independent model reviewer. In 2 of the test's 11 outages in which the leader appended nothing, the next term's first entry published the will.

**Cause.** That entry has a log time, and the cancellations only follow it.

**Untried.** A new leader could append the cancellations before its first entry with a time.
