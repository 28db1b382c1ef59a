# UPG-2: saved messages were counted twice after a survivor's restart

- **State:** fixed
- **Test:** `TestSavedMessagesAreCountedOnceAfterAFurtherRestart`, `TestSavedMessagesOfTwoShutdownsAreCountedOnce` in `internal/testing/sim`
- **Symptom:** After a `shutdown`, a start and one more restart of a host, `hivelane groups` showed 4 dead letters of the previous release instead of 2. Pending messages, `usage` and `topic` select their archives in the same way.

The [check of the upgrade](../upgrade-check.md) found it with five replicas. The simulator repeats it with three.

**Cause.** The first reachable survivor with the most complete archive counts it. A restarted broker loads its archive under a new node ID, which the catalog puts in its former position. The others kept the list from the time of the archiving, so the second survivor also took itself for the first.

**First fix.** An archive took the survivors from each later record of the same generation. Ordering them by node ID was rejected by argument: in a mixed cluster the two releases would disagree.

An independent model tester then got 3 counted archives instead of 2 after two shutdowns and a restart, in 3 of 3 seeds. Its fix switched to the current list once a restarted survivor had sent a summary, and the one below replaced it.

A second reader wrote the three tests of `archive_count_test.go`, each with 5 saved messages. All failed:

| After a shutdown | Counted | Cause |
|---|---|---|
| A loss beyond f, and then a restart | 10 | The archive kept the list of an earlier record |
| A broker starts late | 10 | It is only among the earlier survivors, so it had no index in its own list |
| A broker restarts with an empty disk | 0 | Its new ID took the first position, and the others waited for its summary forever |

**Fix.** Once version 6 is finalized, each archive follows the current record's list of all survivors. A broker that lacks the generation answers with a completeness of 0, and is asked again at each sweep.

The brokers still decide without a coordinator. So a count can be off for the round trip after a broker has loaded its files.
