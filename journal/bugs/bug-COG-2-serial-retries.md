# COG-2: a few failing messages starved the retries of valid ones (also ADO-1)

- **State:** fixed
- **Test:** `TestFewInvalidMessagesDelayNoBatchConsumer` in `internal/testing/sim`

Independent model testers found both. With one invalid message in 6,000, a batch consumer fell behind by 1 s per second, and 1,324 to 4,508 of 55,000 valid messages expired (COG-2). A worker with a concurrency of 100 ran third attempts one at a time, so 60 calls of 4 s took 89 s (ADO-1, `TestThirdAttemptsUseAllCallsBesideASlowOne`).

**Cause.** After two failures each message was a serial retry. A member had one in flight, plus one per eight successes, and any failure reset that count.

**Fix.** A reported failure names its call, so its messages use the member's free calls, and a failed batch is bisected; see [retries](../retries.md). On real processes, no valid message expired and all 9 invalid ones became dead letters. The 60 calls took 5.3 s.

**Cost.** Bisection needs a rebuilt Go program. A handler that ends its member on an invalid message does so once per round of the bisection.
