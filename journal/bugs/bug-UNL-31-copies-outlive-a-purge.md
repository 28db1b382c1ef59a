# UNL-31: copies of a message outlive its purge

- **State:** fixed
- **Test:** `TestPurgeRemovesTheNotificationOfADeadLetter` in `internal/catalog/processtest`; `TestPurgeOfAbsentNotificationsTakesNoRule` in `internal/broker/topic`

An independent model tester purged a message that had become a dead letter, and read its payload in the notification.

**Cause.** A purge removed what is stored under the matching topics, and a notification has another topic.

**Fix.** The command then purges `dead-letter/+/FILTER`. That filter reaches every shard, which would have made the limit of 256 purges per window one of the whole cluster.
So from peer protocol 7, a shard without such a notification stores no rule for it.
[GRP8-2](bug-GRP8-2-purge-of-notifications-fails.md) has the two cases in which the command omits this step.

**Cost.** A purge takes twice as long. For an unreachable broker, the catalog keeps half as many purges, and at most 63 with 1,024 shards, also of single topics.

The report also named [wills](bug-UNL-31b-wills-outlive-a-purge.md) and [message files](bug-UNL-31c-message-files-outlive-a-purge.md). A restored backup has the purges and bans of its time, by design.
