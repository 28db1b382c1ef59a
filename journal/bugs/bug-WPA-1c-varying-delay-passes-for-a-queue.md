# WPA-1c: gateways refuse publishes while a long round trip varies

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestOnsetOfALongDelayKeepsTheGoodput` in `internal/testing/sim`
- **Known issue:** While the round trip between all hosts exceeds 1 s and varies, as in the first 15 to 20 s of a new delay, gateways refuse most publishes although the network has capacity.

The rest of [WPA-1](bug-WPA-1-constant-delay-collapses-admission.md), found with its fix. The simulator has no TCP that adapts, so the test uses jitter. Its first seed has 6 of 300 publishes per second acknowledged.

**Cause.** Such a round trip looks like the queue under a cap, for which [K28](bug-K28-no-catch-up-under-a-cap.md) needs a small window. WPA-1 lists four failed attempts to tell them apart.

**A further failed attempt** took a round trip within half of its mean for steady, instead of a tenth. The rate rose only from 6 to 10 per second, a growing queue passed for steady, and K28's longest catch-up in 10 seeds rose from 75 to 99 s.
