# ADM-9b: an election of the catalog on slow disks delays repairs

- **State:** open
- **Test:** `TestVotersWithSlowDisksElectALeader` in `internal/catalog`
- **Known issue:** If the catalog's leader fails and its majority needs a voter whose fsync takes 300 to 700 ms, the election, and with it each repair, takes up to 16 s. `status` names the disk only once an operation has taken 5 s.

What remains of [ADM-9](bug-ADM-9-no-election-on-slow-disks.md) after the fix of [ADM-9c](bug-ADM-9c-slow-votes-repeat-the-election.md), which has the measurements.

Even one round needs at least four transactions in a row on the slow disk, with two fsyncs each: three for the vote, and one for the leader's first entry. At 700 ms that exceeds the 4 s of O10.

**Untried.** One transaction could store the term and the vote together.
