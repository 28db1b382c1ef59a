# API-1: `WithRetained` skips the messages after a retained one across a shutdown

- **State:** fixed
- **Test:** `TestReadOfSuccessorsContinuesThroughAShutdown`, `TestSuccessorsAreReadFromTheArchivesOfTwoShutdowns`, `TestSuccessorsDoNotWaitForABackfill` and `TestEachReaderOfStateGetsARetainedMessageAndAllLaterOnesUnderFaults` in `internal/testing/sim`
- **Change:** After `finalize`, `WithRetained` reads the messages after a retained one from the archives and from other replicas.

An independent model tester found it, with API-3 and API-6, which have the same cause.

- API-1: a reader got sequence 8,002 after 3,381, without a notice.
- API-6: a new subscription got the snapshot and an `expired` gap, while a history returned the three changes.
- API-3: during a repair, the state took 8.5 s, and a history 0.1 s.

**Cause.** The replica that answered a page read the successors only from its own store of the current generation.

**Fix.** A page names a range for the successors that its replica lacks. The gateway fetches that range like a topic, from each replica in turn, up to the subscription's cursor ([design](../reads-across-a-restart.md)). During the repair, the state then took at most 150 ms.

**Cost.** Each such topic takes one more round trip, and the topics of one shard take turns.

**Limits.** After a loss beyond f, the surviving successors still get a `lost` notice in their place. A subscription whose cursor precedes a missing range still waits, if the answering replica cannot tell on which side of the cursor a retained message is. The backfill copies the newest ranges first, so that wait ends when it reaches the cursor.
