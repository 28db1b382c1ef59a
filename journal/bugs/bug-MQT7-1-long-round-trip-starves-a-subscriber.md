# MQT7-1: the send window starved a subscriber with a round trip of 0.9 s or more

- **State:** fixed
- **Test:** `TestFeedKeepsUpOnARoundTripAboveASecond`, `TestSendWindowKeepsUpWithAFeedOnAnyPath` in `internal/gateway/mqtt`

An independent model tester found this regression of the [send window](../send-window.md). At a round trip of 1.2 s, a feed of 50 kB/s was 30 s late after 40 s.

**Cause.** The window limited the unacknowledged bytes to those acknowledged in one second, which on such a path are fewer than the window itself.

**Fix.** The window counts only what TCP has not sent yet, so it needs no estimate of the round trip. The feed's latency is 0.6 s, as in 9bf675b9.

**Failed attempt.** A period of two round trips, which a probe measured, kept that feed up. It reached a tenth of the throughput of 9bf675b9 at 3 s, and a third with jitter.
The kernel's least round trip, which the report proposed, follows a rise only after minutes.

**Cost.** The window no longer keeps a router's buffer empty ([MOB-4c](bug-MOB-4c-tcp-fills-a-routers-buffer.md)). At 1.2 and 3 s, the first 30 s of a catch-up carried between 92% and 100% of what it did in 9bf675b9, in three runs each.
