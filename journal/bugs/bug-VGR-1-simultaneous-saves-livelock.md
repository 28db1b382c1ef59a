# VGR-1: simultaneous explicit saves of one checkpoint livelock

- **State:** fixed
- **Test:** `TestSimultaneousSavesOfOneCheckpointAllSucceed` in `internal/testing/sim`
- **Change:** Instances with overlapping partitions can save one checkpoint at the same moment; the answer to a conflict waits up to 100 ms. No release had this bug.

It was found by an independent model tester: two `sub --checkpoint` processes that got SIGTERM together exited with 1 in three of five rounds.

**Cause.** Since [VSD-2](bug-VSD-2-late-forward-save.md), a save wrote the shards whose versions it knew and deferred the others. Each instance thereby invalidated what the other had just learned.

**Fix.** After meeting another connection's write, a save writes all shards or none, so a deferred one disturbs nobody. Two that still write at once get their answers after a random delay.
Both are in the gateway, and so also serve the previous SDK. The new one always repeats at once. The first part caused [CON-3](bug-CON-3-overlap-stops-periodic-saves.md), and has been replaced.

**Scripts.** `concurrent_saves_livelock.py` exits with 0, also with five overlapping partitions and in its control, as does `concurrent_sdk_saves.py`.
