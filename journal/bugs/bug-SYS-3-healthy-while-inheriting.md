# SYS-3: `status` was healthy while inheriting shards refused publishes

- **State:** fixed
- **Test:** `TestInheritingShardIsUnavailableAndKeepsItsSurvivor` in `internal/catalog/control`
- **Change:** A re-created shard counts as unavailable until it has copied its survivor's state. It needs upgraded brokers and no `finalize`.

Found by an independent model tester.

It has the cause and the fix of [SYS-1](bug-SYS-1-survivor-stops-during-inheritance.md). `second_fault_during_inheritance.py` with `VARIANT=status` and its control exit with 0, with the change that
[SYS-2](bug-SYS-2-second-recreation-forgets-survivor.md) describes.
