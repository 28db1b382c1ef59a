# YCO-3b: a replica that reached no member with a purge served the purged messages

- **State:** fixed
- **Test:** `TestIsolatedReplicaServesNoPurgedMessage` and `TestLoneSurvivorAppliesAPurgeBeforeTheInheritance` in `internal/broker`; `TestPurgeHoldsWhenTheOnlySurvivorHasMissedIt` in `internal/catalog/processtest`
- **Change:** The catalog records each purge until every replica and archive has applied it. `purge` names the brokers that have not. It needs `finalize`.

What remained of [YCO-3](bug-YCO-3-purged-messages-during-an-outage.md). If that replica was the only survivor, the next generation also inherited the purged retained messages.

**Cause.** Only the shard's log had the purge. An earlier proof that no fix exists assumed just that.

**Fix.** See [recorded-purges](../recorded-purges.md). [YCO-3c](bug-YCO-3c-replica-cut-off-from-the-catalog.md) remains.
