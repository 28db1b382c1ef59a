# UNL-53: restarted brokers register one per commit

- **State:** open
- **Test:** `TestRestartedBrokersRegisterInFewCommits` in `internal/catalog/control`
- **Known issue:** Restarted brokers register one at a time, about 8 per second on a fleet, which delays the repair after a zone's restart.

From the project's earlier records ([catalog-overload.md](../catalog-overload.md)).

**Cause.** `AddNewBrokers` puts only brokers with new names into one change. Each restart also changes the predecessors and the survivors, and takes a commit of its own.

The other part of this finding, an election of over 5 s on slow disks with a change in flight, is the limit in [ADM-9b](bug-ADM-9b-long-election-on-slow-disks.md). This test does not cover it.
