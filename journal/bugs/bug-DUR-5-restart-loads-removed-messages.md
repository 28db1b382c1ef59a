# DUR-5: a restarted broker filled with the removed messages of its files

- **State:** fixed
- **Test:** `TestRestartedReplicaErasesThePurgedMessagesOfItsFiles` in `internal/testing/sim`; `TestBackfillErasesRemovedMessagesWhenMemoryIsShort` in `internal/broker`

Found by an independent model tester. With `--save all` and a link that was slower than the disk, a broker went from 26% to 92%, and every publish was refused.

**Cause.** Only an archive erased what it loaded. A replica erased again once nothing was missing, and its backfill waited for memory, so each waited for the other.

**Fix.** A replica erases each loaded range too. A backfill that lacks memory starts the second pass of the erasure at once.

The first version of the simulator's test passed without the fix: its clients' payloads are zeros, which take no memory beside erased messages.

No cost. `restart_loads_removed_messages.py` exits with 0 in 3 of 3 runs, and so does its control.
