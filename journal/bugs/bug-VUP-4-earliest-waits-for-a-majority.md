# VUP-4: after a re-creation, `--earliest` read nothing from a shard without a majority

- **State:** fixed
- **Test:** `TestEarliestReaderGetsBothGenerationsWithoutAMajority` in `internal/testing/sim`
- **Change:** None: no release had this bug.

Found by an independent model tester. The fix of [OPS-7b](bug-OPS-7b-new-readers-skip-archives.md) had caused it.

Such a reader starts in an earlier generation, and could leave it only with an open feed, which proves that the list of replicas is complete. The route's survivors are complete without a leader, so they now suffice.

`leaderless_earliest.py` and its control exit with 0.
