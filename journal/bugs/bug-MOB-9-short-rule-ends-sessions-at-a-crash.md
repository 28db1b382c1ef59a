# MOB-9: a short retention rule ended sessions at a crash

- **State:** fixed
- **Test:** `TestCrashGivesNoGapForAcknowledgedShortLivedMessages` in `internal/gateway/mqtt`

An independent model tester killed the gateway of 40 phones that had acknowledged every message under a rule of 5 s. 21 to 23 sessions ended.

**Cause.** The interval of the saves followed only the cluster's window, so a saved cursor could be 10 s old.

**Fix.** The delivery of a short-lived message schedules a save within a tenth of its lifetime, and again while it is unacknowledged. The lifetime is that of the shortest matching rule, or the message's own expiry for a client with positions.
This also shortens the time in which a crash causes [RTY-3b](bug-RTY-3b-unreported-success-of-an-expired-message.md), from 10 s to 0.5 s for an offer of 5 s.
A shorter interval for the whole session was rejected: idle phones would wake the gateway, and each watermark of a wide filter would write its record.

**Cost.** Up to five saves per second for a session that gets such messages. The saves of one shard still share a log entry, and latest-only deliveries cause none.
The check took 2.7% of the CPU time in one profile of `BenchmarkEcho` at QoS 1, changed to a persistent session with positions.
