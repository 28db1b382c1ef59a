# GRP7-1c: a batch's late failure counts only for each topic's first message

- **State:** open
- **Test:** `TestLateFailureOfABatchCountsForEachMessage` in `internal/gateway/group`
- **Known issue:** If a batch fails after its gateway's restart, only each topic's first message counts the attempt. The others keep the retry delay, but their `Attempt` is one too low.

What remains of [GRP7-1b](bug-GRP7-1b-late-failure-is-not-counted.md). The test reports the failure as the SDK's `addFailure` does.

**Cause.** The owner marks retries by a cursor, and a worker knows only positions. It applies the failure as soon as it has read the first message, and so lacks the cursor of the last.

**Left to try.** The report could have each topic's number of messages, and the owner could read that many first. It must then also notice that some of them are gone.
Naming each message instead would give each a backoff and a reread of its own.
