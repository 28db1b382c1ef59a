# RCK-2: saved messages vanished, and neither a history nor `status` said so

- **State:** fixed
- **Test:** `TestLossOfSavedMessagesIsReported` in `internal/testing/sim`
- **Change:** When no broker has a part of the saved messages, `status` reports `messages_lost`, and a history's `window_start` follows them. It takes effect at `finalize`.

Found by an independent model tester, with the steps of UNL-12. A history had no gap, and its window began 585 s before the missing messages.

**Cause.** A generation that follows a stop counted no loss, whatever became of the archives.

**Fix.** Those steps no longer lose anything (UNL-12). For a real loss, each member asks every holder and member that is not down, and reports the loss once all lack a part. A history's window also starts later while a copy has waited 2 s for an unreachable holder, since its reader can stop waiting first.

The plan had a log entry for the loss. [The design](../stopped-archives.md) says why each member concludes it instead. No cost.

`history_hides_loss_after_shutdown.py` and its control exit with 0.
