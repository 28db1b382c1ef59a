# MQT7-2c: forgotten removals of similar topics are a gap without a record or a pin

- **State:** open
- **Outcome:** no fix is possible
- **Test:** `TestForgottenRemovalsOfSimilarTopicsAreNoGapWithoutARecord` and `TestForgottenRemovalsStayExactAcrossShutdowns` in `internal/broker/topic`
- **Known issue:** If a shard removes over 400 retained messages of similar topics, a latest-only subscriber that has missed an expired message can get a needless gap: after more than a window without a session or checkpoint, or on a filter that no rule makes latest-only.

What remains of [MQT7-2b](bug-MQT7-2b-removals-of-similar-topics.md). The hashes of the names' levels still decide for a topic without a record, and for a filter without a pin.
They also decide for a filter that is behind by more than 16,384 such removals of one shard, and for one that is latest-only without a rule once one of its topics is forgotten or the cluster was shut down.

**Fixed for a shutdown.** A topic's inherited head has a flag for a forgotten removal, in the top bit of its sequence, and that removal raises both ends of the matching pins. This takes no memory.
The second test compares 40 seeded histories with a model, and fails without any one of the four places that pass the removal on.

**Why no further fix is possible.** Take two histories in which a topic's last message has expired and its record is gone: that message was a removal, or it was not. The first needs a notice, or the reader keeps stale state.
To tell them apart for any topic and any absence, the shard needs memory for each removal forever. A pin bounds that by a reader's stated lifetime, and a reader without one gets the notice in both.
