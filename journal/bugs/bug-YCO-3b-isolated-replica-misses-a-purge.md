# YCO-3b: a replica that reaches no member with a purge serves the purged messages

- **State:** open
- **Test:** `TestIsolatedReplicaServesNoPurgedMessage` in `internal/broker`
- **Known issue:** A replica that was cut off during a purge can deliver the purged messages to a resume while it reaches no replica that has the purge, or if it is the only survivor. Repeat the purge after a re-creation.

What remains of [YCO-3](bug-YCO-3-purged-messages-during-an-outage.md). It was not run on real processes.

**No fix is possible within the promises.** Such a replica receives the same frames with and without the purge. It would have to serve nothing, but O13 promises a lone survivor's messages.
A purge that waited for every replica would fail during any outage, when it is the remedy for a repair without room.

**Untried.** An independent model reviewer noted that this assumes that only replicas know of a purge. The catalog could tell a lone survivor when it re-creates the shard.
