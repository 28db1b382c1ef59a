# ADM-9c: an election of the catalog on slow disks took many rounds

- **State:** fixed
- **Test:** `TestElectionWaitsForTheSlowVoteOfASupporter` in `internal/catalog`
- **Change:** An election of the catalog is not restarted while its candidate or a supporting voter still writes.

A part of [ADM-9b](bug-ADM-9b-long-election-on-slow-disks.md), which remained of a find of an independent model tester.

**Cause.** Only the election after a slow vote got more time. And a voter that had granted its vote campaigned itself 1 to 2 s later, while the candidate still wrote.

**Fix.** A candidate restarts the running election's timer while it awaits a voter that has granted its pre-vote, for up to 15 s. It refuses that voter's own pre-vote until the election ends. Neither changes a vote.

With 800 ms per write, 12 elections took 13 to 40 s before the fix, and 24 took 7 to 15 s with it. On real processes with 300 or 700 ms per fsync, the longest of nine took 31 s before and 16 s afterwards. With fast disks, both took 2 s.
