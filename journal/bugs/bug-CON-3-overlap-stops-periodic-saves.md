# CON-3: beside an overlapping instance, the previous SDK saves nothing

- **State:** fixed
- **Test:** `TestUnrepeatedSavesStoreTheShardsThatNoOtherInstanceHas` in `internal/testing/sim`
- **Change:** The previous SDK's periodic saves store an instance's own shards at any interval, also while partitions overlap. No release had this bug.

It was found by an independent model tester: with an interval of 500 ms, a crash repeated 12 s of messages.

**Cause.** The fix of [VGR-1](bug-VGR-1-simultaneous-saves-livelock.md) made a contended save write all shards or none, and each deferred save extended that state.

**Fix.** That state is gone, since the fix of [CON-2](bug-CON-2-slow-instance-cannot-save.md) also ends the livelock.
