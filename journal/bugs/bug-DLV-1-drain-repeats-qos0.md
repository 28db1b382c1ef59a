# DLV-1: a drain repeated QoS 0 messages

- **State:** fixed
- **Test:** `TestDrainRepeatsNoQoS0MessageWithADelayedAcknowledgment` in `internal/gateway/mqtt`
- **Change:** A gateway that drains repeats no QoS 0 message of a persistent MQTT session: it waits up to 1 s for TCP's acknowledgment before it closes the connection.

An independent model tester saw it with a `--shutdown-timeout` of 1 s. The timeout does not matter, and 8b2de0e has it too.

**Cause.** A QoS 0 delivery counts as received once the client's TCP has acknowledged it, which a receiver delays. The drain went on sending until its close, so the last save lacked the last messages.

**Fix.** A drain starts no further QoS 0 delivery of a persistent session, and its wait for the deliveries in flight includes TCP's acknowledgment.
A gateway that moves its clients for a fault of its own still does not wait; see [K16](bug-K16-repeated-deliveries.md).

**Scripts.** With ten subscribers and 200 messages/s, 3 to 7 of them got one or two messages twice in each of three runs before the fix, and none in the same runs after it.
