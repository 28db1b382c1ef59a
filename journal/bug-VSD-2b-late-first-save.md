# VSD-2b: a late repetition of a checkpoint's very first save restores it after a deletion

- **State:** open
- **Test:** `TestLateRepetitionOfAFirstSaveRestoresADeletedCheckpoint` in `internal/testing/sim`
- **Known issue:** If a gateway pauses in the middle of the save that creates a checkpoint, and the checkpoint is deleted during that pause, it can reappear. Its next subscriber then resumes at that cursor instead of the oldest message.

It was found by reading the fix of [VSD-2](bug-VSD-2-late-forward-save.md), and is shown in the simulator only.

**Cause.** A record that does not exist has one version, zero, before its creation and after its deletion. So the condition of the late creation holds again.

**What would fix it.** A deletion has to leave a tombstone with a new version on each shard, which changes the replicated state and every reader of a checkpoint. There was no time for that.
A time limit on the repetition would not do: it must be below the SDK's 0.9 s to leave a silent gateway, and a slow client could then never create a checkpoint.
