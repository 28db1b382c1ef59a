# QMQ-1: a saved refusal answered the repetition of a stored retry

- **State:** fixed
- **Test:** `TestSavedRefusalDoesNotAnswerTheRepetitionOfAStoredRetry` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester, as a regression of the fixes of [PHO-9](bug-PHO-9-refused-counter-follows-successor.md) and [PHO-9b](bug-PHO-9b-forbidden-publish-follows-its-successor.md). A refused `counter` was retried at QoS 2 with the same packet identifier, and stored. After its gateway's death, its repetition got the refusal.

**Cause.** The retry removed the refusal only in memory.

**Fix.** It waits for a save, as at QoS 1. `stale_refusal_answers_stored_retry.py` holds for a token and for a quota.
