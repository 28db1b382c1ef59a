# GRP7-1c: a batch's late failure counts only for each topic's first message

- **State:** fixed
- **Test:** `TestLateFailureOfABatchCountsForEachMessage` in `internal/gateway/group`, and `TestLateFailureCountsTheFurtherMessagesOfEachTopic` in `internal/sdk/clientcore`
- **Change:** Each of GroupCallEnd's failures, which are new in this release, ends with `successor_count`. A stored failure has it in bytes that peer protocol 6 ignores.

What remained of [GRP7-1b](bug-GRP7-1b-late-failure-is-not-counted.md). If a batch failed after its gateway's restart, the `Attempt` of each topic's later messages was one too low.

**Cause.** The owner marks retries by a cursor, and a worker knows only positions. It applied the failure as soon as it had read the first message, and so lacked the cursor of the last.

**Fix.** The report has each topic's number of further messages. The failure keeps that number, also through a handover, and takes in that many messages when the strand reads them for the retry.

**Rejected.** The owner could read them all before it applies the failure. But it would have to notice that some are gone, or wait for ever. Naming each message would give each a backoff and a reread of its own.

**What stands.** The retry starts with the first page of its reread. If one topic's part of the batch exceeds that page, and the handler has finished it before the next is read, the rest have the old `Attempt`.
