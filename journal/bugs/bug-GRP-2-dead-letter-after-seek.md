# GRP-2: a dead letter after a seek passed for a duplicate

- **State:** fixed
- **Test:** `TestMessageThatIsGivenUpAgainAfterASeekIsANewDeadLetter` in `internal/gateway/group`
- **Change:** A message that a group gives up again after a seek or a deletion becomes a new dead letter. A gateway's death just after a `too_large` dead letter can now store it twice.

Found by an independent model tester at 8b2de0e.

**Cause.** The dead letter's producer depended only on the group, the topic and the cursor.

**Fix.** It also depends on the time of the first failure, which the lease's failure record stores in 8 more bytes. The previous release ignores them. A value in every lease record was
rejected, since that release would read it as a failure. The cost: a holder that dies before it has stored the first failure leaves no such time, so the next one stores a second dead letter.

`dead_letter_dropped_after_seek.py` and its control exit with 0.
