# ADM-3: a backup that was copied over its directory kept its catalog vote

- **State:** fixed
- **Test:** `TestBackupThatIsRestoredOverItsDirectoryHasNoVote` in `internal/catalog`
- **Change:** A broker whose catalog files were overwritten with an older backup becomes a new voter, as after damage. The Raft directory has a new, empty file `marker-*`.

Found by an independent model tester. Two such voters undid a retention rule and the registration of the only survivor, which then exited with all retained messages.

**Cause.** An overwrite keeps the inode of `lock`, so it looked like a change of the owner.

**Fix.** Each change of the store renames a marker file. A restore brings the earlier marker back beside the current one.

In `restore_in_place.py` the survivor now keeps running. The catalog has lost two of three voters, so the script exits with 1 unless it runs `recover --catalog`. The rule and all retained messages are then there.
[ADM-3b](bug-ADM-3b-exact-restore-keeps-its-vote.md) remains.
