# GRP-3: a paused gateway undoes `group delete`

- **State:** fixed
- **Test:** `TestPausedGatewayDoesNotUndoADeletion` and `TestPausedJoinDoesNotUndoADeletion` in `internal/gateway/group`
- **Change:** A gateway that was paused no longer restores a deleted group, so the next join creates a new one. A lost or evicted lease now waits for the shard of the group's membership record. It needs no `finalize`.

Found by an independent model tester. The group was listed again without a join, and its next worker got none of 200 stored messages and no notice.

**Cause.** The shard refused the gateway's writes, since their versions were out of date. The gateway took each absent record for one that a re-created shard had lost, and created it again.

**Fix** (`fencing.go`). An absent record is restored only if its shard's generation has changed. Otherwise the lease is lost, and only a join creates a membership record.
A membership record is marked as initialized only by a member that it lists.

**Elsewhere.** Five writes have no version that the shard could compare: the lease records of a new group, the acquisition of an absent lease, the name record, a dead letter and its permit.
A sweep of pauses over a join left records behind. Each attempt of those writes now waits until the gateway's heartbeat proves that no operator can have removed its members,
and the acquisition reads the membership record first. The operators' own commands end after 5 s without an answer, before a late answer is handled.

[GRP-3b](bug-GRP-3b-delayed-creation.md) covers such a write that has left the gateway and arrives late.

**Scripts.** `delete_undone_by_paused_gateway.py` and its control hold.

**Cost.** One read of the membership record for each absent lease. Dead letters wait while the gateway's heartbeat is not renewed, as deliveries do.
