# VCO-3: removed retained messages returned from the survivor of an earlier loss

- **State:** fixed
- **Test:** `TestLossOfAllMembersInheritsFromAnEarlierSurvivorOnlyIfTheInheritanceWasUnfinished` in `internal/catalog/control`
- **Change:** None: no release had this bug.

Found by an independent model tester. The fix of [SYS-2](bug-SYS-2-second-recreation-forgets-survivor.md) had caused it.

A shard finished its inheritance, its retained messages were removed, and then all of its members crashed. The next generation inherited from the first survivor again, and listed 20 removed messages.
The catalog knew the end of an inheritance only from the members' reports, which end with their processes.

It now records that end in the shard's record. Before `finalize` it cannot, and keeps an earlier survivor only if a surviving member reports that it was still inheriting.

`stale_survivor_resurrects_state.py` and its control exit with 0, as does the script of SYS-2.
