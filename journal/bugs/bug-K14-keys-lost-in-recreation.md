# K14: a retry was stored twice after its shard was re-created

- **State:** fixed
- **Test:** `TestRepeatedPublishGetsItsOriginalPositionAfterTwoRecreations` in `internal/broker/topic`; `TestQoS2PublishIsStoredOnceAcrossTheRecreationOfItsTopicsShard` in `internal/gateway/mqtt`
- **Change:** A re-created shard inherits its survivor's idempotency keys and producer records, so a repeated publish gets its original position. It needs `finalize`, and the copy takes 68 bytes more per producer and topic.

From the project's earlier records. An independent model tester reproduced it on real processes by killing two of three hosts. With the fix, two runs of that command stored nothing twice.

A new generation inherited retained messages and keyed records, but no producer records. They are now its last entries, each run with the generation of its positions.
The session's part of a QoS 2 publish is K14b.

A publish that no survivor has applied has no record to inherit, and can still be stored again. That is [K9](bug-K9-state-reverts-beyond-f.md).
