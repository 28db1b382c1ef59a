# LIM-3b: new messages expire while a reader waits for the saved ones

- **State:** fixed
- **Test:** `TestReaderThatWaitsForTheLoadGetsTheNewMessages` in `internal/testing/sim`, and `TestNewMessagesAgeFromTheEndOfALoad` in `internal/broker/topic`
- **Change:** Peer protocol 7 adds the entry `CommandCancelExpiryDelay`, and one time to the snapshot section of the archive clock.

What remained of [LIM-3](bug-LIM-3-messages-expire-while-they-load.md).

**Cause.** A reader gets its messages in order, so the new ones waited behind the load, and aged as usual meanwhile.

**Fix.** A generation's own messages count as appended no earlier than the start of its archive clock, for the window and for rules. Their topics' records last as long.

That alone would multiply the memory of a busy topic with a short rule: by 36 for a rule of 5 s and a load of 3 minutes. So the delay ends for the shard once it could get a publish refused.
The leader ends it when a member's broker announces pressure, and `Apply` does at a topic's quota. [LIM-3c](bug-LIM-3c-full-brokers-during-a-load.md) is that case.

**Rejected.** `ExpireOverdueCommand` could have ended the delay without a new entry. It measures by the leader's own clock, so it would have counted outages toward the window.
Reading the shards with waiting readers first needs an index of the files, and would not help a reader of a wide filter.

**Cost.** A message that is published during a load outlives its rule by the rest of that load. After a loss beyond f whose holders all stall, that can be a window. An accepted publish executes nothing new.
