# CON-10: in a repartitioning, a slow old instance moves the whole checkpoint back

- **State:** fixed
- **Test:** `TestOnlyAnExplicitCursorMovesACheckpointBack` in `client`
- **Change:** Periodic saves, `SaveCheckpoint` and `sub` keep a further cursor that another instance has stored. `SaveCheckpointAt` still replaces it. It needs the new SDK and gateways.

It was found by an independent model tester: after the old instance's exit, a crash of its successors repeated 490 of 500 messages that they had saved 8 s earlier.

**Cause.** Since [APP-3](bug-APP-3-save-writes-nothing.md), an explicit save writes every shard, and so did the repetition of a periodic one. The previous release did that once per minute.

**Fix.** Such a save has a flag, for which the gateway writes the further of the two cursors. A field in Hello enables the flags, so that no earlier client's request number is taken for one.
