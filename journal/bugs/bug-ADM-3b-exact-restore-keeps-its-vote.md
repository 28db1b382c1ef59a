# ADM-3b: a restored volume snapshot keeps its catalog vote

- **State:** open
- **Test:** `TestExactlyRestoredDirectoryHasNoVote` in `internal/catalog`
- **Known issue:** A data directory that a volume snapshot rolls back to a time after its broker's last start keeps its vote, as does an exact restore of its files on a file system without birth times. A majority of such voters can undo catalog changes and make another broker exit. Use an empty directory instead.

What remains of [ADM-3](bug-ADM-3-restored-backup-keeps-its-vote.md) and [ADM-3c](bug-ADM-3c-restored-files-keep-their-vote.md). It was not run on real processes.

## Why a part of it has no fix

Take three voters A, B and C, and two histories.

1. At time t, all three crash. A and B restart.
2. At t, the volumes of A and B get snapshots. The catalog commits a change, and all three crash. A and B restart from the snapshots.

A and B read the same blocks and get the same messages in both, so they act alike. In the first they must elect a leader unaided (O13). So they do in the second, without the change.
Only a counter outside the volume could separate the two. The argument does not cover C's exit when it returns; no attempt was made to avoid that.
