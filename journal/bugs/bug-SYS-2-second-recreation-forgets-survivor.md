# SYS-2: a second re-creation forgot the survivor of the first

- **State:** fixed
- **Test:** `TestRecreationDuringAnInheritanceKeepsTheEarlierSurvivor` in `internal/catalog/control`
- **Change:** A shard that is re-created again during its inheritance still inherits from the first survivor. It needs upgraded brokers and no `finalize`.

Found by an independent model tester.

All 100,000 retained messages were lost, although a running broker held them. A new generation listed only the members of the last one as survivors, and those had not finished their inheritance.
With the report of [SYS-1](bug-SYS-1-survivor-stops-during-inheritance.md), the catalog now keeps the earlier survivors in that case.

`second_fault_during_inheritance.py` with `VARIANT=crash` and its control exit with 0. The script waited for "settled" during the inheritance, which was [SYS-3](bug-SYS-3-healthy-while-inheriting.md).
It was changed to wait until the fourth host has all replicas; its verdict is unchanged.
