# OPS-7: `purge`, rules and `usage` missed the messages that survived a re-creation

- **State:** fixed
- **Test:** `TestPurgeRemovesTheMessagesThatSurvivedARecreation` in `internal/node`
- **Change:** See CORE-4.

Found by an independent model tester.

It has the cause and the fix of [CORE-4](bug-CORE-4-purge-skips-archives.md). `purge_misses_earlier_generation.py` and its control exit with 0.

The report's other notes are [OPS-7b](bug-OPS-7b-new-readers-skip-archives.md).
