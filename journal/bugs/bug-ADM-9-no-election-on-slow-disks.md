# ADM-9: voters with slow disks elected no leader of the catalog

- **State:** fixed
- **Test:** `TestVotersWithSlowDisksElectALeader` in `internal/catalog`
- **Change:** The catalog's elections last as long as the voters' disks need.

Found by an independent model tester. With 300 ms per fsync on two voters, a crashed host was not repaired within 60 s.

**Cause.** A vote takes three transactions with two fsyncs each, and every election ended after 1 to 2 s.

**Fix.** A candidate repeats a call that times out, and gives its next election twice the time that a vote took (`catalog/slow_votes.go`).

`election_on_slow_disks.py` now ends the repair after 20 and 29 s, and its control exits with 0. [ADM-9b](bug-ADM-9b-long-election-on-slow-disks.md) remains.
