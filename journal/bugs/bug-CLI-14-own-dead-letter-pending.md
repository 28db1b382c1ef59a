# CLI-14: a group's own dead letter counted as pending

- **State:** fixed
- **Test:** `TestBacklogOfAnEvictedGroupStartsAtItsCursorAndOmitsItsDeadLetters` in `internal/node`
- **Change:** A group's own dead letters no longer count as its pending messages.

Found by an independent model tester at 8b2de0e.

**Cause.** Members skipped them, and the measurement did not. **Fix.** Both use `wire.IsDeadLetterTopic`.

`own_dead_letter_counts_as_pending.py` and its control exit with 0.
