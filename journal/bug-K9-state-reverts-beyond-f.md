# K9: beyond f, retained messages, sessions and checkpoints can revert

- **State:** open
- **Test:** `TestRetainedMessageOutlivesTheMajorityThatAcknowledgedIt` in `internal/gateway/mqtt`
- **Known issue:** If more than f replicas of a shard fail, a retained message, session, checkpoint or idempotency key can lack the writes that no survivor has, normally those of the last 20 ms. A retained message or an MQTT publisher's counter also lacks those that the survivors cannot prove committed.

From the project's earlier records. It was reproduced in the deterministic harness. On real processes, 24 crashes of two of three hosts repeated six QoS 2 deliveries, each of which was first sent as the second host was killed.

## No complete fix is possible

A write is acknowledged once f + 1 replicas have it in memory. If exactly those fail, no copy is left. Waiting for all replicas would stop a shard at its first failure, and the disk is off the delivery path.

## A survivor's unapplied entries

Those that are provably committed are now applied: [K9b](bug-K9b-committed-entries-unused.md). So are all writes of sessions and checkpoints: [K9c](bug-K9c-unproven-records-unused.md). So are removals of retained messages, and HTTP keys: [K9d](bug-K9d-unproven-removals-and-keys-unused.md). The other publishes stay unused.

With three replicas, a follower applies an entry as it stores it, so only a surviving leader has such entries. It cannot tell two histories apart: a follower has acknowledged the entry, or both followers
have elected another leader and replaced it. Applying a replaced one would give a message a position that another one had. That promise holds beyond f today.
A retained message and the answer to a repeated MQTT publish each include such a position. The two histories would differ on disk only if each election waited for a write to it, but a failover must work with a failed disk (B14, O8).
