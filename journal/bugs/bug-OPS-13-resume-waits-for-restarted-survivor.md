# OPS-13: a resume waited 5 s for a survivor that had been restarted

- **State:** fixed
- **Test:** `TestRestartedSurvivorLeavesTheRoute` in `internal/broker`
- **Change:** After a re-creation, a new gateway's first gap notice no longer waits 5 s. It needs no `finalize`.

A lead of an independent model tester, reproduced on real processes of the previous release.

A route listed the survivors of the last re-creation indefinitely, and a gateway waits 5 s for each unreachable broker of a route before it reports a loss. The route now omits those that are no longer in the directory.
The same run now gets its notice within the 2 s that it waits.

Another tester found it again, as UPG-4. Its `resume_after_survivor_restart.py` and the control take 50 ms. The script was changed to kill the survivor, whose SIGTERM now [waits](bug-OPS-7b-new-readers-skip-archives.md).
