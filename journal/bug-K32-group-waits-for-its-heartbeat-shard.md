# K32: a whole group pauses while the shard of its heartbeats is unavailable

- **State:** open
- **Test:** `TestGroupContinuesWithoutTheShardOfItsHeartbeats` in `internal/testing/sim`
- **Known issue:** If the shard that holds a consumer group's heartbeats has no majority for over 3 s, the group gets no messages from any shard until it returns.

From the project's earlier records. The test stops each of four shards in turn for 8 s, and publishes to the others after 4 s. The group handled those messages within 23 ms in three cases, and after 4.5 s in the fourth.

**Cause.** A gateway delivers only while its heartbeat record is valid, since the others take over its leases once that record has expired.
Without a majority it cannot tell the shard's outage from its own isolation. Delivering anyway would let two members handle one topic at once, which is a wrong answer.

A fix needs heartbeats on several shards and a takeover that checks a majority of them, which changes the protocol of leases. It was not tried.
