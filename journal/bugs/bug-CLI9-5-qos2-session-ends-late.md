# CLI9-5: a QoS 2 session with a gap ended only after 60 s

- **State:** fixed
- **Test:** `TestSessionWithAnExpiredQoS2DeliveryEndsPromptly` in `internal/gateway/mqtt`

An independent model tester resumed a session whose unreleased QoS 2 delivery had expired. The close that reports the gap took 60 s, against 2 s in 9bf675b9.

**Cause.** The final deliveries waited for an answer to that delivery, which is never repeated.

**Fix.** Once no message is left to repeat, the gateway sends its PUBREL. Not to wait for it would lose the message in a client that delivers at the PUBREL.

**Cost.** Such a session ends after 4 s.
