# K34: one node exited under pauses

- **State:** not reproduced
- **Test:** `TestOverloadWithFaultsLosesNoMessage` in `internal/testing/sim`
- **Change:** None.

From the project's earlier records. The node's output was lost. In two later runs with the same symptom the exit status was SIGHUP, which the kernel sends to the stopped processes of an orphaned process group ([overload.md](../overload.md#a-nodes-exit-under-pauses)).

`window_limits_goodput_under_pauses.py` is the original case, and ran four times in a session of its own. All three nodes answered for their metrics at the end of each run.
It had four shared CPUs instead of six, and reached only 124,000 to 163,000 of the 450,000 publishes/s. The test has the same pauses in an overload, and violates no invariant.
