# MQT7-2b: forgotten removals of similar topics end a latest-only session

- **State:** open
- **Test:** `TestForgottenRemovalsOfSimilarTopicsAreNoGapForLatestOnly` in `internal/gateway/mqtt`
- **Known issue:** If a latest-only subscriber misses an expired message while its shard removes over 400 retained messages of similar topics, such as other trips' `trip/ID/location`, it can get a needless gap. An MQTT session without positions then ends. Give such state an expiry instead of removing it.

What remains of [MQT7-2](bug-MQT7-2-unrelated-removals-end-latest-only-sessions.md). The shard cannot exclude a removal of the reader's topic if each of its levels shares one of 128 hashes with a forgotten removal. For any cursor, an exact answer needs memory for each removal, and silence would bring back stale state.

**Left to try,** for sessions and checkpoints, which have pins. It needs two new pieces of replicated state, each also in snapshots and through a shutdown:

- A topic's record says whether its last message is a removal. That answers an exact topic, and a filter whose topics all have a record.
- A filter's pin has a third offset, which rises when such a record is deleted. `PinBytes` is charged before `finalize` too, so it cannot simply be a field of the pin.

Without new state, the records could only excuse topics that still have a retained message, during an absence shorter than the window. That is when 400 removals are least likely, so it was not built.
