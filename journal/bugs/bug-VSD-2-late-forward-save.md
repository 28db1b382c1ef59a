# VSD-2: a late save still undoes a later deletion or backward save

- **State:** fixed
- **Test:** `TestLateCheckpointWriteUndoesNoLaterOne` in `internal/testing/sim`
- **Change:** A save that waited in a paused gateway also does not move a checkpoint forward again, or create it again, after another connection has changed it. See HIST-2 for the cost.

It was found by an independent model tester. A consumer's gateway paused, and it saved elsewhere and then deleted the checkpoint or saved an earlier cursor. The next subscriber received 0 of 200 messages.

**Cause.** The first fix of [HIST-2](bug-HIST-2-checkpoint-moves-back.md) took every forward move, and a connection's first creation, for safe.

**Fix.** A write needs a version that the connection knows, whatever its direction. Refusing a save after a stall of the gateway was rejected, since a slow network delays one too. [VSD-2b](bug-VSD-2b-late-first-save.md) covers a record that was absent.

**Cost.** A connection keeps about 80 bytes per saved cursor, which count toward its share of the gateway's memory (`TestSaveHistoryIsChargedUntilItsConnectionCloses`).

**Failed attempt.** Emptying the connection's full table of versions kept many concurrent saves from ever being confirmed, which `TestManyCheckpointsAreSavedAtOnce` showed.

**Scripts.** The tester's cases `late_save_undoes_delete` and `late_save_undoes_rewind`, and their controls, exit with 0.

**Changed tests.** Three simulator tests and its runaway client sent a first save only once. They now repeat it, as both SDKs do.
