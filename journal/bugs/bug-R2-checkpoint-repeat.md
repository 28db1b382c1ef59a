# R2: messages repeat after `SaveCheckpoint`

- **State:** fixed
- **Test:** `TestLateCheckpointWriteUndoesNoLaterOne` in `internal/testing/sim`
- **Change:** See HIST-2.

It is from the project's record of clients' requests, and is [HIST-2](bug-HIST-2-checkpoint-moves-back.md).
