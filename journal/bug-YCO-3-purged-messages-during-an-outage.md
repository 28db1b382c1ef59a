# YCO-3: before a re-creation, a lagging replica serves purged messages

- **State:** open
- **Test:** `TestLaggingReplicaServesNoPurgedMessageBeforeTheRecreation` in `internal/broker`
- **Known issue:** A replica that was cut off during a purge can deliver the purged messages to a resume, until it has caught up or its shard has been re-created.

What remains of [COP-5](bug-COP-5-lagging-survivor-undoes-a-purge.md), found by an independent model tester with five replicas, of which three had crashed.

Survivors exchange their purges only once they have archived the generation. A fix is untried. A replica that can still apply entries must not change its state, so it would need the purges as a local limit on reads.
