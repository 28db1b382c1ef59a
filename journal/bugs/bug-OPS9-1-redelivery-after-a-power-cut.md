# OPS9-1: after a power cut, `group redeliver` skipped the dead letters whose copies were lost

- **State:** fixed
- **Test:** `TestRedeliveredDeadLetterKeepsItsStateInASnapshotAndAnInheritance` in `internal/broker/topic`

An independent model tester redelivered six dead letters to a stopped group, and cut the power. For a whole window, `redeliver` then reported 0.

**Cause.** The next generation inherited the time until which each copy is stored, although the copies are messages, which a loss can take. The test had asserted that.

**Fix.** Unless it follows a shutdown, an inheritance makes those dead letters redeliverable at once.

**Cost.** If a copy has survived, a second `redeliver` gives the group the message twice.
