# UNL-53: restarted brokers register one per commit

- **State:** fixed
- **Test:** `TestRestartedBrokersRegisterInFewCommits` in `internal/catalog/control`

From the project's earlier records ([catalog-overload.md](../catalog-overload.md)).

**Cause.** `AddNewBrokers` put only brokers with new names into one change. Each restart also changes the predecessors and the survivors, and took a commit of its own: about 8 per second on a fleet.

**Fix.** It plans each waiting registration on the state after the earlier ones, and merges the changes. The test's 24 restarts take one commit instead of 24, and `TestRestartsInOneCommitGiveTheSameRecordAsSingleOnes` compares the results. The format of a change is the same. **Cost.** One copy of the state per registration.

The other part of this finding, an election of over 5 s on slow disks with a change in flight, is the limit in [ADM-9b](bug-ADM-9b-long-election-on-slow-disks.md). This test does not cover it.
