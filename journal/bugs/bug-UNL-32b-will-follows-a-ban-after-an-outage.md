# UNL-32b: a term's first entry publishes a banned subject's will

- **State:** fixed
- **Test:** `TestFirstEntryOfATermPublishesNoWillOfABannedSubject` in `internal/broker`; `TestWallClockCancelsDueWillsEquallyOnARestoredReplica` in `internal/broker/topic`

The part of [QFX-2](bug-QFX-2-will-precedes-the-bans-sweep.md) that its argument does not cover, by an independent model reviewer. In 2 of the test's 11 outages in which the leader appended nothing, the next term's first entry published the will.

**Cause.** That entry has a log time, and the cancellations only followed it.

**Fix.** From peer protocol 7, that entry names up to 2,048 banned subjects with a will, and cancels their wills before its time takes effect. It already carried the wall clock for the same reason.

**Cost.** While any subject is banned, a broker's first election after a change of the bans reads the shard's records once more, and so does each replica if one of them has a will there.

**What stands.** An entry that the previous leader had appended before the ban still publishes the will, as QFX-2 argues that it must.
