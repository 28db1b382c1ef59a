# CLI-7: beyond f, an MQTT member's group skips messages from after the recovery

- **State:** fixed
- **Test:** `TestLostGroupSkipsNoLaterMessage` in `internal/gateway/mqtt`
- **Change:** A group whose membership record was lost with a shard is no longer created anew by its next MQTT member: its lost shards start with a `no_checkpoint` notice and their oldest messages. It needs no `finalize`.

Found by an independent model tester. In 5 of 40 groups, the member got 178 of the 200 messages that were acknowledged after the recovery.

**Cause.** Without its membership record the group looked new, so each lost lease started at the end of its shard.

**Fix.** A creation at the end first reads the lease records. One that a member has acquired shows that the group exists.
This covers clean sessions too. Starting every resumed session at the oldest message was rejected, since it would return the backlog of a deleted group.
[lost-groups](../lost-groups.md) has the cases without any record.

**Scripts.** `resumed_member_misses_loss.py` and its control hold.

**Cost.** One more read per shard when an MQTT client creates a group.
