# GRP-3b: a write on a throttled link leaves records of a deleted group

- **State:** fixed
- **Test:** `TestDelayedCreationLeavesNoRecordAfterADeletion` and `TestCreationOutlastsAConcurrentDeletion` in `internal/gateway/group`
- **Change:** After `finalize`, a write that was still on a slow link during `group delete` no longer restores the group's name or leases. Creating a group costs one more read per shard.

The rest of [GRP-3](bug-GRP-3-deletion-undone.md), predicted with its fix and reproduced in the simulator, not on real processes.
A gateway's output was limited to 100 bytes/s at each of 30 steps of a join, and the deletions left 48 records in all.

**Cause.** A write that creates a record had no version that the shard could compare. The gateway sends it only while its heartbeat is valid, but nothing limits its time in transit.

**Fix.** The fences of [VSD-2b](bug-VSD-2b-late-first-save.md). A member reads the fence, then checks that the membership record lists it, and then writes. A deletion removes the members first, so its mark follows that fence.
The name uses the version of the membership record, which is on its shard. A refused creation starts again if its member is still listed.

**Elsewhere.** The acquisition of an absent lease and a seek have fences too. A deletion also checks for a join before it removes the name, which could have been that of a new group.

**Failed attempt.** The gateway deleted each record whose creation was acknowledged after its heartbeat had expired. All 48 remained: such a proposal has timed out by then, so its answer never arrives.
