# ADM-3c: a directory that `rsync --delete` had restored kept its catalog vote

- **State:** fixed
- **Test:** `TestBackupThatReplacesTheFilesOfItsDirectoryHasNoVote` in `internal/catalog`
- **Change:** A broker whose catalog files were replaced with a backup or a copy becomes a new voter, on Linux file systems with birth times. It needs no `finalize`.

A part of [ADM-3b](bug-ADM-3b-exact-restore-keeps-its-vote.md), which remained of a find of an independent model tester.

**Cause.** Such a restore also removes the current marker, so the directory had only one.

**Fix.** A marker contains its own birth time, which a rename keeps. A restore must create the earlier marker again, with a later one. The inode number is not used, since ext4 reuses it at once.

On real processes, a host became a new voter after `rsync --archive --delete`. It kept its vote without the restore, and before the fix.
