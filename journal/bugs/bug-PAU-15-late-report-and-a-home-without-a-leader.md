# PAU-15: topics stopped after a late report while the home had no leader

- **State:** fixed
- **Test:** `TestGroupContinuesWithoutItsHomeAfterLateAcknowledgments` in `internal/testing/sim`
- **Symptom:** A call outlasts its gateway, and the group's home then loses its majority. The call's topic waits for the whole outage, although its own shard is available.

An independent model tester found it in the third invariant of [RTY-3c](bug-RTY-3c-second-failure-drops-reported-successes.md#the-fix). In the simulator, a message took 4.1 s with 4 s of the outage left. The code before that fix passes the test.

**Cause.** A delivery waits for a heartbeat if its topic still has digests after those of the directly preceding positions are dropped. A worker reports a stored success `a` and a running call `b`. Passing `b` removed its digest, so the next delivery did not reach that of `a`.

**Fix.** A passed digest stays while that of the previous position is unread. [PAU-15b](bug-PAU-15b-digests-before-a-missing-position.md) is what remains.

Dropping the earlier digests at the pass was rejected by argument: a redelivered dead letter has its original position, and can follow the passed message.
