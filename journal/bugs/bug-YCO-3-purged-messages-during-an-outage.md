# YCO-3: before a re-creation, a lagging replica served purged messages

- **State:** fixed
- **Test:** `TestIsolatedReplicaServesNoPurgedMessage` in `internal/broker`. The test for peer protocol 5 was deleted with that mechanism.
- **Change:** A replica that has missed a purge and has no leader learns of it from the other members, and leaves the affected reads to them. It needs upgraded brokers and no `finalize`.

What remained of [COP-5](bug-COP-5-lagging-survivor-undoes-a-purge.md), found by an independent model tester with five replicas, of which three had crashed.

**Cause.** Survivors exchanged their purges only once they had archived the generation.

**Fix.** A replica that is not live asks each linked member for its purges (`broker/missed_purges.go`). It must not change its state outside the log, so it answers "unavailable" to the
fetches that a missed purge matches, and to all scans. Its archive applies the purge.

**Cost.** If the member with the purge then fails too, those reads wait for the re-creation.

`purged_messages_in_outage.py` and its control exit with 0. [YCO-3b](bug-YCO-3b-isolated-replica-misses-a-purge.md) remains.
