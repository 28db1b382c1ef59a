# COG-11: a seek after a shutdown repeats the whole archive, with a false notice

- **State:** fixed
- **Test:** `TestSeekAfterShutdownsStartsInTheArchive` and `TestSeekOnRepairedReplicasRepeatsNoOlderMessage` in `internal/testing/sim`

An independent model tester ran `group seek --to 8s` after a shutdown, and got an `expired` notice for all shards.

**Cause.** Any time before the current generation became the first generation's start, which precedes expired messages.

**Fix.** The replica that answers resolves the time in its own archives, by their time marks and their ages. Both are lower bounds, so the cursor can be early, by 4% of the window plus the downtime, but not late. A replica without those archives gives the old answer.

**Rejected by argument:** a search by the messages' timestamps, which would deliver less under a clock skew.

The manual also said that a seek on a repaired replica can repeat everything (UNL-25). Snapshots have carried the replica's history of times since, which the second test shows, so that sentence is gone.
