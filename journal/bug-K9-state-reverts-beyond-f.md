# K9: beyond f, retained messages, sessions and checkpoints can revert

- **State:** open
- **Test:** `TestRetainedMessageOutlivesTheMajorityThatAcknowledgedIt` in `internal/gateway/mqtt`
- **Known issue:** If more than f replicas of a shard fail, a retained message, session, checkpoint or idempotency key can lack the writes that no survivor had applied, normally those of the last 20 ms.

From the project's earlier records. It was reproduced in the deterministic harness, and not on real processes.

## No complete fix is possible

A write is acknowledged once f + 1 replicas have it in memory. If exactly those fail, no copy is left. Waiting for all replicas would stop a shard at its first failure, and the disk is off the delivery path.

## Why a survivor's unapplied entries stay unused

They would narrow the loss when the survivor has the write. But it cannot tell an entry that was committed from one that a later leader has replaced. Applying a replaced one would give a retained message a position
that another message had, or deliver a publish whose retry was refused. Both promises hold beyond f today. This was not built.
