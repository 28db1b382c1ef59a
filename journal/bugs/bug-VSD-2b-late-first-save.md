# VSD-2b: a late repetition of a checkpoint's very first save restores it after a deletion

- **State:** fixed
- **Test:** `TestLateRepetitionOfAFirstSaveRestoresNoDeletedCheckpoint` in `internal/testing/sim`, `TestFenceRefusesACreationOnlyAfterADeletion` in `internal/broker/topic`, and `TestCheckpointWithoutACursorIsNotListed` in `internal/node/admin`
- **Change:** After `finalize`, the save that creates a checkpoint cannot undo a deletion that overtook it. Each replica keeps up to 8 KiB about its latest deletions.

It was found by reading the fix of [VSD-2](bug-VSD-2-late-forward-save.md), and shown in the simulator only. The next subscriber resumed at the late cursor instead of the oldest message.

**Cause.** A record that does not exist has one version, zero, before its creation and after its deletion. So the condition of the late creation held again.

**Fix** (`wire/deletion_fence.go`, `topic/deletion_marks.go`). The read of an absent record returns a fence, which names a point in the shard's log. A deletion leaves a mark for its key, also if there is no record,
and the shard refuses a creation whose fence precedes that mark. A shard keeps the marks of 512 keys, and refuses every fence from before a dropped one.
So messages and other writes never delay a creation, and deletions only if over 512 other keys are deleted between its read and its write.

A save does not wait for the shard of the checkpoint's name, so that write has no fence. Instead, `hivelane groups` omits a name for which no shard has a cursor.

An independent model tester noticed that the gateway at first took the new command for a save, so that a deletion could skip its repetition. `TestDeletionOfTheConnectionsOwnCheckpointNeedsARepetition` covers that.

**Rejected.** A single counter per shard would let one client's deletions starve all creations. A time limit on the repetition must be below the SDK's 0.9 s to leave a silent gateway, and a slow client could then never create a checkpoint.
