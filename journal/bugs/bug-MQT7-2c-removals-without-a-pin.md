# MQT7-2c: forgotten removals of similar topics are a gap without a record or a pin

- **State:** open
- **Test:** `TestForgottenRemovalsOfSimilarTopicsAreNoGapWithoutARecord` in `internal/broker/topic`
- **Known issue:** If a shard removes over 400 retained messages of similar topics, a latest-only subscriber that has missed an expired message can get a needless gap: after more than a window without a session or checkpoint, or across a shutdown.

What remains of [MQT7-2b](bug-MQT7-2b-removals-of-similar-topics.md). The hashes of the names' levels still decide for a cursor of an earlier generation, for a topic without a record, and for a filter without a pin.
They also decide for a filter that is behind by more than 16,384 such removals of one shard, and for one that is latest-only without a rule once one of its topics is forgotten.

**No fix is possible without a pin.** An exact answer for any cursor needs memory for each removal, and silence would bring back stale state.

**Left to try,** for a shutdown. The inherited heads could say whether each is a forgotten removal.
