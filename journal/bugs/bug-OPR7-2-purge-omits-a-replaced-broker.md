# OPR7-2: `purge` exited with 0 while a cut-off broker served the purged messages

- **State:** fixed
- **Test:** `TestPurgeIsUnconfirmedByAnUnreachableBrokerWhoseReplicasWereRebuilt` in `internal/catalog/control`

Found by an independent model tester. One of four brokers was cut off, and `purge` named nobody. Resumes through that host got the purged payloads of 8 to 10 of 12 topics.

**Cause.** The command waited only for the brokers that had a member or an archive. The repair replaces a broker after 4 s, and that broker keeps its replicas until it reaches the catalog. The tests of UNL-32 had three brokers, and so no repair.

**Fix.** The command waits for every broker that is not given up, as `ban` does. The catalog still keeps the purge only for the holders, since the others delete those replicas with their next table. The delivery itself is [YCO-3c](bug-YCO-3c-replica-cut-off-from-the-catalog.md).

**Cost.** `purge` takes 5 s and exits with 1 while any broker is dead, even a drained one, until it returns or is removed.
