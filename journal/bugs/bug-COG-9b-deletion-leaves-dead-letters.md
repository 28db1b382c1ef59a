# COG-9b: a shard's failure after a group's deletion leaves dead letters

- **State:** fixed
- **Test:** `TestDeletionLeavesNoDeadLettersIfAShardStallsAfterItsCommit` in `internal/gateway/group`

What remained of [COG-9](bug-COG-9-failed-delete-discards-dead-letters.md), found while fixing it.

**Cause.** Only the command's gateway knows that the discards are due, and it gave up after 5 s without an answer.

**Fix.** It still reports the stall, and then continues the discards until each shard has answered. They end at the dead letters that it had counted, so a group that is created again keeps its own.

**Rejected.** The coordinator's tombstone could record the pending discards, but no broker proposes to other shards, and a deleted group has no member that could.

**What stands.** If the gateway dies during the command, the outcome is unknown as for any command, and a repetition removes the rest. So does their expiry after seven days.
