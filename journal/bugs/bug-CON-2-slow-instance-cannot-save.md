# CON-2: an instance with a long round trip cannot save a shared checkpoint

- **State:** fixed
- **Test:** `TestSaveSucceedsAlthoughAnotherInstanceSavesInEachRoundTrip` in `internal/testing/sim`
- **Change:** A checkpoint's save ends within a few round trips, however often overlapping instances save. No release had this bug.

It was found by an independent model tester: during a repartitioning, `sub --checkpoint` with a round trip of 200 ms exited with 1 at SIGTERM.

**Cause.** Since [VSD-2](bug-VSD-2-late-forward-save.md), a save needed a whole round trip in which no other instance wrote any of its shards.

**Fix.** A save may take effect at any time during its call, so one that a concurrent save has overtaken needs no write. A repetition now omits the shards that it has written, and those that have changed twice since its first read.
One change is not enough, since it can be the late save of [HIST-2](bug-HIST-2-checkpoint-moves-back.md) (`TestLateSaveBetweenTwoAttemptsDoesNotSettleThem`). The gateway recognizes a repetition by its cursors, which also serves the previous SDK.
The new one marks each first attempt, and repeats with the same cursors up to five times at once.

**Cost.** 16 more bytes per saved cursor on the gateway.
