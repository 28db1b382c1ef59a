# UPG-2: saved messages were counted twice after a survivor's restart

- **State:** fixed
- **Test:** `TestSavedMessagesAreCountedOnceAfterAFurtherRestart`, `TestSavedMessagesOfTwoShutdownsAreCountedOnce` in `internal/testing/sim`
- **Symptom:** After a `shutdown`, a start and one more restart of a host, `hivelane groups` showed 4 dead letters of the previous release instead of 2. Pending messages, `usage` and `topic` select their archives in the same way.

The [check of the upgrade](../upgrade-check.md) found it with five replicas. The simulator repeats it with three.

**Cause.** The first reachable survivor with the most complete archive counts it. A restarted broker loads its archive under a new node ID, which the catalog puts in its former position. The others kept the list from the time of the archiving, so the second survivor also took itself for the first.

**Fix.** An archive takes the survivors from each later record of the same generation. Ordering them by node ID was rejected by argument: in a mixed cluster the two releases would disagree.

**An earlier generation.** That left the former list in an archive that had outlived a second re-creation, since the record no longer says which survivors have which generation. An independent model tester got 3 counted archives instead of 2 after two shutdowns and a restart, in 3 of 3 seeds. A restarted survivor uses the current record's list for all its archives, so the others now do too once it has sent them a summary of that generation.

If the shard's brokers have changed between the two generations, that list can name a broker without the earlier one. By the code, the count can then be wrong until it expires. That was not tested.
