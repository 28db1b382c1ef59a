# GRP-3b: a write on a throttled link leaves records of a deleted group

- **State:** open
- **Test:** `TestDelayedCreationLeavesNoRecordAfterADeletion` in `internal/gateway/group`
- **Known issue:** If a gateway's writes for a new group are still on a slow link when `group delete` succeeds, they create the group's name or some of its leases again. A second `group delete` removes them.

The rest of [GRP-3](bug-GRP-3-deletion-undone.md), predicted with its fix and reproduced in the simulator, not on real processes.
A gateway's output was limited to 100 bytes/s at each of 30 steps of a join, and the deletions left 48 records in all. The next group's worker got every stored message in each run.
Blocking the link instead left no record, since the broker closes a silent link.

**Cause.** A write that creates a record has no version that the shard could compare. The gateway sends it only while its heartbeat is valid, but nothing limits its time in transit.

**Failed attempt.** The gateway deleted each record whose creation was acknowledged after its heartbeat had expired. All 48 remained: such a proposal has timed out by then, so its answer never arrives.

**Rejected by argument.**

- An expiry mark as a tombstone: a later group must be able to pass it, and then its own creation has no fence. The marks would also displace those of MQTT sessions.
- A broker that refuses a creation by its age on the link: a member that leaves permits a deletion at once, so no limit is short enough.

**Left to try.** Each shard keeps a counter of deletions, which the creation reads with its start and the write must match. That changes the command and the snapshot.
