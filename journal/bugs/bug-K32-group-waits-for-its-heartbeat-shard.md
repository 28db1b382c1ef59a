# K32: a whole group pauses while the shard of its heartbeats is unavailable

- **State:** fixed
- **Test:** `TestGroupContinuesWithoutTheShardOfItsHeartbeats` in `internal/testing/sim`. The test for peer protocol 5 was deleted with that mechanism.
- **Change:** After `finalize`, no single shard's outage pauses a whole consumer group. A group uses two heartbeat records, of at most 16 per gateway as before, and the removal of a dead gateway's members needs both of their shards.

From the project's earlier records. The test stops each of four shards in turn for 8 s, and publishes to the others after 4 s. In one case the group handled those messages after 4.5 s; now it takes at most 25 ms.

**Cause.** A gateway delivers only while its heartbeat record is valid, since the others take over its leases once that record has expired. It cannot tell the shard's outage from its own isolation.

**Fix** (`group/heartbeat.go`). It keeps records on two shards. Either lets it deliver, and a removal needs the absence of both since its last write of the membership record. So no member is removed while it may deliver.
The previous release checks only the first record, so the second counts only after `finalize`.

**Limit.** The group still pauses if both shards have lost their majorities. A majority of three was rejected, since it pauses for any two of them.
