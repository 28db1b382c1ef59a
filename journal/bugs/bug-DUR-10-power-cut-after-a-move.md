# DUR-10: a move deleted the saved messages before the new replicas had saved them

- **State:** fixed
- **Test:** `TestPowerCutAfterAMoveKeepsTheSavedState` and `TestFailingDiskDoesNotBlockAMove` in `internal/testing/sim`
- **Change:** A new replica counts as complete once it is saved.

Found by an independent model tester. With `--save all`, a power cut 1.5 s after a drain lost up to 496 of 4,000 messages that were over 20 s old.

**Cause.** A new replica saved before its backfill, and next up to 12 s later. The catalog deleted the old members once the memory was complete. `--save state` had the same fault until the first save, about a second later. A second tester found that as OPS7-4: up to 79 of 1,000 retained messages were lost.

**Fix.** A replica or an archive saves as soon as its copy ends, and reports a missing byte until that save is durable. A write that fails, or has not ended after 10 s, ends the wait, so no disk blocks a repair.

**Cost.** A repair ends up to about a second later, plus the time to write the messages with `--save all`.

`power_cut_after_move_loses_saved_messages.py` and `power_cut_during_move_erases_state.py` exit with 0 in 3 of 3 runs each, and so do their controls.
