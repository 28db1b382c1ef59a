# ARC7-5: a restart in the first seconds after a start made a broker refuse publishes

- **State:** fixed
- **Test:** `TestRestartJustAfterAStartStaysBelowTheRefusalOfPublishes` in `internal/testing/sim`

Found by an independent model tester; 9bf675b9 has it too. In the test, the memory of a broker with replicas went from 76% to 101%.

**Cause.** Until the archive's next save, its file still has the state that the new generation has inherited. The broker loaded both files, and so had that state twice until each new replica had its snapshot.

**Fix.** The first table that lists the member of the later state releases the archives' part, as the previous process had done. No replica exists before that table, so nothing is refused.

**Failed attempt.** Releasing it while the files are read also avoids the peak before the first table. But the later file may be that of a removed member, which does not count, and the archive is then the broker's only copy.
With a restart, a power cut within a second and the loss of both other disks, that lost the retained message in 20 of 60 seeds. The code before and after the fix loses it in the same 2, in which the archive's file had already been replaced.

**Cost.** The process still holds the state twice from its load until its first table, which took under 100 ms in the simulator.
