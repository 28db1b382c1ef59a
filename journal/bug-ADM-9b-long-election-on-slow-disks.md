# ADM-9b: an election of the catalog on slow disks takes several rounds

- **State:** open
- **Test:** `TestVotersWithSlowDisksElectALeader` in `internal/catalog`
- **Known issue:** If the catalog's leader fails and its majority needs a voter whose fsync takes 300 to 700 ms, the election, and with it each repair, takes 10 to 35 s. `status` names the disk only once an operation has taken 5 s.

What remains of [ADM-9](bug-ADM-9-no-election-on-slow-disks.md). With 700 ms on one of two remaining voters, three elections took 17 to 34 s.
In two of those runs the disk then counted as failed, so the repair was not finished after 60 s.

A voter that has granted its vote campaigns itself 1 to 2 s later, while the candidate still writes. The library derives the leader's heartbeat interval from the same setting, so a longer one would end the leader's lease.
