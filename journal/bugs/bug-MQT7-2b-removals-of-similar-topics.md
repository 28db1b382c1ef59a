# MQT7-2b: forgotten removals of similar topics end a latest-only session

- **State:** fixed
- **Test:** `TestForgottenRemovalsOfSimilarTopicsAreNoGapForLatestOnly` and `TestForgottenRemovalIsAGapForLatestOnly` in `internal/gateway/mqtt`
- **Change:** Peer protocol 7 adds a snapshot section.

What remained of [MQT7-2](bug-MQT7-2-unrelated-removals-end-latest-only-sessions.md).

**Cause.** The shard could not exclude a removal of the reader's topic if each of its levels shared one of 128 hashes with a forgotten removal.

**Fix.** When it forgets a tombstone that is its topic's last message, it lists that offset for as long as the topic has a record. That answers an exact topic, and a filter whose topics all have a record.
Once the record is gone, the removal raises both offsets of the matching pins, as an ordinary topic's message does.

**Wrong guess.** A filter's pin seemed to need a third offset. But a reader that lacks a forgotten removal must get a notice anyway, which is what the second offset means.
A flag in the record was rejected, since each publish would have to clear it. A listed offset becomes stale by itself.

**Cost.** 16 B for each such topic, and at most 32 B per record with the stale entries. Only a removal that overflows the tombstones does more work. [MQT7-2c](bug-MQT7-2c-removals-without-a-pin.md) has what remains.
