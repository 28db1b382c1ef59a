# CLI9-1: failed messages expired beside a leaving member, or after the success of a part of their batch

- **State:** fixed
- **Test:** `TestFailedMessagesBecomeDeadLettersBesideALeavingMember` and `TestRestOfAFailedBatchBecomesDeadLettersAfterTheSuccessOfItsFirstPart` in `internal/gateway/group`
- **Change:** From peer protocol 7 on, a `GroupInspect` with `GroupIsPlaceholder` counts only active members.

This also covers CLI9-2. An independent model tester found both in the fix of [GRP7-6b](bug-GRP7-6b-group-without-members.md), with a graceful stop of the last worker. 20 and 4 failed messages expired without a dead letter.

**Causes.** A member that waits for its last call owns no shard, but the check took it for one that would give the messages up, and ended.
And the success of a retry cleared the timestamp of its successor's failure, so no check was scheduled.

**Fix.** Both are ways to lose the one check in a gateway's memory, which the home's announcements of [GRP7-6e](bug-GRP7-6e-failed-messages-outlast-their-gateway.md) repair in general, once the group is idle.
That is too late if the call outlasts the expiry, so a placeholder also joins beside leaving members. A failure keeps its predecessor's timestamp until its message is read, which is needed before `finalize`.

**Cost.** Until that read, the lag of a member can be that of the predecessor.
