# MQT7-3: concurrent reads stopped a connection's deliveries on a slow link

- **State:** fixed
- **Test:** `TestConcurrentReadsStarveNoSubscription` in `internal/gateway/mqtt`

An independent model tester found this regression of the [send window](../send-window.md). At 256 kbit/s, four loops of `GetRetained` for 16 kB let 2 of 150 offers through.

**Cause.** Answers did not await the window, but counted toward it. Over a second of them kept it full.

**Fix.** The window counts only deliveries. The same run gets 138 offers, as in 9bf675b9.

**Cost.** While answers fill the link for several seconds, the deliveries get about one window in that time.
