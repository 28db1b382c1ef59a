# APP-3: `SaveCheckpoint` succeeds without a write after another client has changed the checkpoint

- **State:** fixed
- **Test:** `TestExplicitSaveRestoresUnmovedCursors` in `client`
- **Change:** `SaveCheckpoint`, `SaveCheckpointAt` and the exit of `sub` write every shard's cursor, so they also undo an earlier deletion or another instance's save. Each call now costs a read and a write on every shard. It needs the new SDK.

It was found by an independent model tester: in a repartitioning, the slower old instance saved last. Its successors' final saves returned nil, and 200 of 400 messages were repeated.

**Cause.** The SDK sent only the cursors that differed from its own last save.

**Fix.** Only periodic saves do that. They restore an idle shard within a minute, as before.

**Scripts.** `save_checkpoint_writes_nothing.py` exits with 0 in both modes and in its control.
