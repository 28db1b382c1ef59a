# RTR-1: a message's attempt included the failures of an earlier one

- **State:** fixed
- **Test:** `TestAttemptOmitsTheLaterFailuresOfAnEarlierMessage` in `internal/gateway/group`

An independent model tester saw `Attempt` 3 for a message that had failed once, after an earlier message of its topic had failed again.

**Cause.** A topic has one count, and the later retries inherited up to two of its failures.

**Fix.** They inherit the count only if they were in the last failed call, and otherwise one failure. `Attempt` can thus be too low for a message that shared several failed batches, and is no longer too high.
