# PHO-12: a repetition with a counter was refused, and a paused gateway stored its first copy

- **State:** fixed
- **Test:** `TestRefusalOfACounterFencesItsFirstCopy`, `TestRepetitionThatANewTokenForbidsGetsTheOutcomeOfItsFirstCopy` in `internal/gateway/mqtt`
- **Change:** After `finalize`, an MQTT publish with a `counter`, or a repetition at QoS 2, is refused only if no copy of its client ID was stored in the last 2 minutes or will be. Each such refusal costs one small log entry.

Found by an independent model tester. The client got 0x97, and the message was delivered 11 s later.

**Cause.** Only a stored publish fenced the client ID's earlier connections. A token's refusal did not even look for a stored copy.

**Fix** (`earlier_copy.go`). An entry without a payload precedes the refusal. It returns the stored position, and fences the earlier connections while one may still publish. It does not fence the counter, which the program may retry.
That fence covers the whole shard, since one per topic would let a refused client fill the brokers.

**Cost.** The fence takes one record per session and shard, from the margin of [XMQ-6](bug-XMQ-6-will-refused-at-the-share.md). Beyond that margin, a heavy subject's answer waits until the earlier connection has stopped, for up to 150 s.
A connection is not read during the lookup of a forbidden publish, which waits up to 2 minutes for an unavailable shard.

**Scripts.** `refused_publish_stored_by_paused_gateway.py` and `refusal_check.py` now report only publishes at QoS 1 without a `counter`, which is [PHO-5](bug-PHO-5-stored-publish-gets-a-refusal.md).
