# COP-5: a lagging survivor served purged messages, and was counted instead of the advanced one

- **State:** fixed
- **Test:** `TestLaggingSurvivorAdoptsAPurgeAndIsNotCounted` in `internal/broker`
- **Change:** After a loss beyond f, the survivors apply each other's purges, and `groups`, `topic` and `usage` count the most complete one. It needs upgraded survivors and no `finalize`.

Found by an independent model tester, with five replicas of which one was cut off. `--earliest` delivered 16 purged messages, and `groups` listed 26 of 32 pending ones.

Each survivor served its archive without knowing the others'. They now exchange their purges and their completeness when they archive a generation, or once they are linked.

Both checks of `lagging_survivor.py` and their controls exit with 0.
