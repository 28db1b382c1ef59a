# COG-9b: a shard's failure after a group's deletion leaves dead letters

- **State:** open
- **Test:** `TestDeletionLeavesNoDeadLettersIfAShardStallsAfterItsCommit` in `internal/gateway/group`
- **Known issue:** If a shard stalls for 5 s just after `group delete` has removed the group, its dead letters stay. The command fails and says so, and a repetition removes them.

What remains of [COG-9](bug-COG-9-failed-delete-discards-dead-letters.md), found while fixing it.

**Cause.** Only the command's gateway knows that the discards are due, and it gives up after 5 s without an answer. The test also checks that a repetition removes the rest.

**Untried.** The coordinator's tombstone could record the pending discards.
