# LAS10-3: expired messages of interrupted calls limit a member with one call to 10 topics per second

- **State:** open
- **Outcome:** not reached
- **Test:** `TestExpiredInterruptedCallsDelayNoSerialMember` in `internal/gateway/mqtt`
- **Known issue:** If a gateway's `--shutdown-timeout` interrupts many calls whose messages then pass their own expiry, an MQTT member with positions and `group_concurrency` = 1 takes 100 ms for each: 30 s for 300. Nothing is lost. Raise the concurrency.

What remains of [LAS10-2](bug-LAS10-2-expired-retries-delay-a-member.md). An independent model tester found it in 4 of 4 runs, and not in its control, after the release's last change.

**Cause.** The notice is sent at once only if the message has counted an attempt. An interrupted call counts none, but its repetition takes credit like any retry.

It is a regression of [LED10-3](bug-LED10-3-expiry-notice-outside-the-group.md)'s fix, which stays because that bug lost a gap notice. The sink should use the same condition as the credit, `strand.failure != nil`. That was not tried.
