# TRE-2d: a full broker refuses the announcement of a running call

- **State:** fixed
- **Test:** `TestFullBrokerAcceptsTheAnnouncementsOfAHeavySubject` in `internal/gateway/group`
- **Change:** See TRE-2c.

The rest of [TRE-2c](bug-TRE-2c-takeover-overlaps-a-running-call.md). An independent model tester named it from the code, and the test confirmed it. It was not run on real processes.

**Cause.** A running record was admitted like any new record, so a subject at its share of the memory could write none, and other members overlapped its calls.

**Fix.** The record needs no admission if its group has a lease on that shard. It is small and expires within 5 s.
