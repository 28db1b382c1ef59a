# LAS10-2: expired retries limited a member with one call to 10 topics per second

- **State:** fixed
- **Test:** `TestExpiredRetriesDelayNoSerialMember` in `internal/gateway/mqtt`

An independent model tester of [LED10-3](bug-LED10-3-expiry-notice-outside-the-group.md)'s fix found it in 2 of 2 runs. An MQTT member with positions and `group_concurrency` = 1 had failed one expiring message on each of 1,000 topics. After 40 s, 391 of the valid messages behind them had arrived. Before that fix, all took 0.3 s.

**Cause.** An expired retry takes the member's credit until its notice is acknowledged. No successor could then end its run, so each notice waited for its 100 ms.

**Fix.** The notice of a retry is sent at once. The tester's script and its control then took 0.4 s.

**Cost.** Expired retries get up to one notice each, instead of one per run.
