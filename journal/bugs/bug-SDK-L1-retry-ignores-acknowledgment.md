# SDK-L1: `RetryPublish` ignores its acknowledgment

- **State:** fixed
- **Test:** `TestRetryIsNotAnsweredByAnAbandonedAttempt` in `internal/sdk/producer`
- **Change:** `RetryPublish` returns its acknowledgment also if the abandoned attempt is answered late. It needs the new SDK.

It was a lead of an independent model tester: 2 of 7,113 calls beyond f blocked for 30 s and stayed unknown. The test reproduces it; the tester's direct case on real processes had not.

**Cause.** A retry numbered its attempts from 1 again, and took the answer to the abandoned attempt for its own. It then had no attempt to wait for, and dropped its real answer.

**Fix.** The producer keeps the number and the count of an abandoned publish's unanswered attempts until they are answered or the connection ends, and a retry continues them.

**Scripts.** In `random_faults` beyond f, for 240 s and with only checkpoint consumers, the previous release had 25 slow calls of `RetryPublish` among 19,023. Two runs with the fix had none among 44,687.
