# VCO-2: a second re-creation dropped the first survivor from the routes

- **State:** fixed
- **Test:** `TestRecreationKeepsAnEarlierSurvivorWhileItsMessagesCanBeStored` in `internal/catalog/control`; `TestEarlierSurvivorIsInTheRouteAndMustAnswerAPurge` in `internal/broker`
- **Change:** After two re-creations within a window, subscribers and `purge` also reach a first survivor that no longer has a replica of the shard. It needs `finalize`.

Found by an independent model tester, against the fix of [SYS-10](bug-SYS-10-resume-skips-middle-generation.md).

The first survivor was drained and kept running. After a second re-creation, a resume got a notice in place of the 9 messages that it held. A shard's record named only the survivors of the previous generation.

The record now also names earlier ones, if the previous generation began less than a window and a minute ago. They are a separate list, so that no inheritance waits for them or falls back on their older state.

`two_recreations.py` and its control exit with 0.
