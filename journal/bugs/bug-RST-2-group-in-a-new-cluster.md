# RST-2: a group member is not told that its backlog is gone

- **State:** fixed
- **Test:** `TestGroupMemberIsToldOfANewClusterBeforeItsMessages` in `internal/sdk/clientcore`
- **Change:** A running group member whose cluster is created anew gets a `no_checkpoint` gap for all shards before any new message. It needs the new SDK or `sub`.

It was found by an independent model tester: all hosts lost their directories, and a running `sub --group` continued in the new cluster without 96 messages or a notice.

**Cause.** A group's cursors are only in the cluster, and the new one had no earlier messages to report. The SDK saw the new cluster ID and told nobody.

**Fix.** A member records the cluster ID of each join. After a change, its next batch is a notice that the SDK makes itself. It runs alone, and repeats until the handler acknowledges it.

**Elsewhere.** Topics, filters and checkpoints hold a cursor of an earlier generation, which gives `lost`, and an MQTT member loses its session. A process that restarts across the change holds nothing, and the
new cluster cannot tell it from a first deployment, so no fix is possible there. Fencing tokens start with the generation, which is the wall-clock second of the creation.

**Scripts.** `group_misses_notice_in_new_cluster.py` and its control exit with 0.
