# GRP7-7: `group delete` said that a new group did not exist

- **State:** fixed
- **Test:** `TestReadBarrierWaitsForEntriesThatFollowersHaveAcknowledged` in `internal/testing/sim`

An independent model tester ran `group delete` right after a group's first SUBACK and UNSUBACK. It found no group in up to 5 of 150 cases, as with 9bf675b9.

**Cause.** The listing reads the leaders' state, but a follower acknowledges an entry before its leader learns of the commit.

**Fix.** The listing first waits until the leaders have applied the entries that they have. On three hosts, 39 of 800 commands failed before, and none after. The test shows the stale state and the barrier; only that run covers the command's use of it.

**Cost.** A listing waits for one commit, and up to 250 ms for a shard without a majority, which it then reads as it is.
