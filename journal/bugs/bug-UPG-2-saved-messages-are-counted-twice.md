# UPG-2: saved messages were counted twice after a survivor's restart

- **State:** fixed
- **Test:** `TestSavedMessagesAreCountedOnceAfterAFurtherRestart` in `internal/testing/sim`
- **Symptom:** After a `shutdown`, a start and one more restart of a host, `hivelane groups` showed 4 dead letters of the previous release instead of 2. Pending messages, `usage` and `topic` select their archives in the same way.

The [check of the upgrade](../upgrade-check.md) found it with five replicas. The simulator repeats it with three.

**Cause.** The first reachable survivor with the most complete archive counts it. A restarted broker loads its archive under a new node ID, which the catalog puts in its former position. The others kept the list from the time of the archiving, so the second survivor also took itself for the first.

**Fix.** An archive takes the survivors from each later record of the same generation. Ordering them by node ID was rejected by argument: in a mixed cluster the two releases would disagree.

An archive that has outlived a second re-creation in memory still has its former list, since the record no longer says which survivors have which generation. That needs a loss beyond f within a window after a shutdown or an earlier loss, and then a restart. It was not tested.
