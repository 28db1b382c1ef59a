# Telling a lost group from a new one

## Problem

A new `$share` group starts after its SUBACK, as MQTT expects. After all hosts were killed and restarted, no shard had a record of the group, so it counted as new. Its worker got 0 of the 20 messages that had been
acknowledged since the restart, and no notice. The SDK and `sub --group` were not affected, since their new groups start at the oldest message.

## Decision

The absence of a record was taken for proof that a group is new. Now a start at the end needs real proof, and every other start is at the oldest message, with the notice `no_checkpoint`.

| What the cluster has | Start | Proof |
|---|---|---|
| A membership record, a tombstone, or a lease that a member has acquired on any shard | Its cursors; the oldest message where they are lost | The group exists ([CLI-7](bugs/bug-CLI-7-lost-membership.md)) |
| No record, and a shard that was not re-created in the last seven days | The end | A group has a lease on every shard, and an older one would have expired |
| No record, and every shard was re-created in that time | The oldest message | None |
| No record, and the member resumes a stored MQTT subscription | The oldest message, unless the group was deleted | The group has existed. Its home shard's deletion mark tells a deletion from an expiry or an eviction |

The last row was a second silent skip of the same kind: a session that outlasted its group resumed with Session Present = 1, and without its backlog.

| Rejected | Why |
|---|---|
| Start at the oldest message on every re-created shard | A shard stays re-created for good, so after one loss every new group would get old messages and a notice |
| Suspect a loss only for one retention window | After a power failure, workers can return much later than the brokers |
| Take an inheritance for proof | Its survivor can lack a group that was created just before the loss |
| Start every resumed session at the oldest message | It would return the backlog of a group that an operator has deleted in order to drop it |

With a [coordinator](group-coordinator.md), a group no longer has a record on every shard. It leaves a witness record on the three shards after its home instead, which take the leases' role in the second and third row.

## Cost and limits

- For seven days after a loss of all shards, a `$share` group that really is new also gets the stored messages and a notice. For a client without `positions`, that notice is one closed connection.
- The shards' answer is a new record operation, so the third row needs `finalize`.
- A group without any record still counts as new in a cluster that was created anew. An expired one leaves a tombstone, and a start at the end always asks the witnesses ([UNL-4](bugs/bug-UNL-4-expired-shared-group-counts-as-new.md)).
  So a group is forgotten only after seven days without a member and 1,024 later removals on its home. Some bound must exist, since clients choose the names.

On three hosts that were killed and restarted, an MQTT worker now got all 20 messages and a notice, with `positions` and without.
