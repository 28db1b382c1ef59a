# YCO-3c: a replica that is cut off from its leader and the catalog can serve purged messages

- **State:** open
- **Outcome:** no fix is possible
- **Test:** `TestReplicaWithoutTheCatalogOrAPeerServesNoPurgedMessage` in `internal/broker`
- **Known issue:** A broker that has been cut off from the other brokers since before a purge can deliver the purged messages to a resume, through a gateway that hears no leader of the shard. `purge` names that broker.

What remains of [YCO-3b](bug-YCO-3b-isolated-replica-misses-a-purge.md).

## Why only a lease could fix it

A broker and a gateway are cut off together. They receive the same frames in two histories: the other brokers have crashed, or the other brokers run and commit a purge.
In the first, the lone survivor must serve its stored messages, for any length of time. So it does in the second.

With a lease, a replica would stop serving when the lease ends, and `purge` would wait for that. Every outage of the catalog or of a majority would then stop all resumes, which is worse than this bug.

The proof does not cover a gateway that reaches both the cut-off replica and another survivor, while the shard has no leader. A survivor could omit the other from its route, as a leader does.
But without a leader either one can be the replica that is behind, and the gateway would lose the newer messages of the omitted one. That takes more than f failures of the group.
