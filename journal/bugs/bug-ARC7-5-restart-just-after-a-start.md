# ARC7-5: a restart in the first seconds after a start makes a broker refuse publishes

- **State:** open
- **Test:** `TestRestartJustAfterAStartStaysBelowTheRefusalOfPublishes` in `internal/testing/sim`
- **Known issue:** If a broker that is two thirds full of retained messages restarts within seconds of the start after a shutdown, it refuses publishes for about 1.5 s.

Found by an independent model tester; 9bf675b9 has it too. In the test, the memory goes from 67% to 92%.

**Probable cause, by reading.** Until the archive's next save, its file still has the state that the new generation has inherited. `restoreState` loads it, so the broker has that state twice.

**Left to try.** Release the inheritance of a loaded state once the broker has a later generation that has inherited. No fix was attempted: it frees what may be a last copy, and needs tests with power cuts and restores.
