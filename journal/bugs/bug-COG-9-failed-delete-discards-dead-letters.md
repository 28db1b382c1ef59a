# COG-9: a `group delete` that fails has discarded the dead letters

- **State:** fixed
- **Test:** `TestFailedDeletionKeepsTheDeadLetters` in `internal/gateway/group`

An independent model tester let a group's only member reconnect while `group delete` waited for it. The command failed, and 0 of 100 dead letters were left.

**Cause.** The deletion discarded first and asked the coordinator last, so that a join could not convert leases that were about to go.

**Fix.** It now only counts until the coordinator has removed the group, and then discards what it has counted. A creation that finds the deletion's tombstone ignores the leases.

**What stands.** A shard can fail between the count and the discard. The error then says that the group is deleted, and a repetition removes the rest.
