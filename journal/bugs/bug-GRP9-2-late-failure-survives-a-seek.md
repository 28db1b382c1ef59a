# GRP9-2: a call from before a seek or a deletion counted as a failed attempt

- **State:** fixed
- **Test:** `TestFailureOfACallFromBeforeASeekOrADeletionIsNoAttempt` in `internal/gateway/group`
- **Change:** Each of the `failures` of a GroupCallEnd has the message's token. No release has had that list.

An independent model tester saw attempt 2 after a seek, although no handler had failed. A worker had been paused meanwhile.

**Cause.** Its call had timed out in the pause, and it reported that through its next join. The coordinator drops a late success whose token precedes the last seek or the creation, but a late failure had no token. Its retry delay applied too.

**Fix.** It has one, and the coordinator drops it by the same rule. That changes `Apply`, so before `finalize` the gateway drops each failure from an earlier membership instead. 9bf675b9 counts none of those either.

The cost is 16 bytes per late failure.
