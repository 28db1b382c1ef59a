# MQT7-2b: forgotten removals of similar topics end a latest-only session

- **State:** open
- **Test:** `TestForgottenRemovalsOfSimilarTopicsAreNoGapForLatestOnly` in `internal/gateway/mqtt`
- **Known issue:** If a latest-only subscriber misses an expired message while its shard removes over 400 retained messages of similar topics, such as other trips' `trip/ID/location`, it can get a needless gap. An MQTT session without positions then ends. Give such state an expiry instead of removing it.

What remains of [MQT7-2](bug-MQT7-2-unrelated-removals-end-latest-only-sessions.md). The shard cannot exclude a removal of the reader's topic if each of its levels shares one of 128 hashes with a forgotten removal. An exact answer needs memory for each removal for as long as any cursor lasts, and silence would bring back stale state.
