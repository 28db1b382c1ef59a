# MOB-4b: a message that expires in the send window still arrives

- **State:** open
- **Outcome:** no fix is possible
- **Test:** `TestOfferDoesNotExpireInTheSendWindow` in `internal/gateway/mqtt`
- **Known issue:** On a slow link with a backlog, a written MQTT message waits for 1 to 2 s, and longer behind a proxy that buffers. It arrives even if it expires meanwhile, and its remaining expiry omits that wait. Put the deadline of a short offer into its payload too.

What remains of [MOB-4](bug-MOB-4-catch-up-fills-the-send-queue.md). At 64 kbit/s, an offer of 1 s arrives after 1.9 s.

## Why no fix is possible

Take an offer that is written with 1 s left, and two histories: the link carries it in 0.9 s, or it slows down just after the write and needs 2 s. The gateway has seen the same in both when it writes.
In the first it must write, since the offer arrives in time. TCP cannot withdraw written bytes, and the packet's remaining expiry is among them. So in the second the offer arrives late.

Only the receiver can decide, by a deadline in the message. MQTT 5 also requires the deletion only of a message whose onward delivery has not started (MQTT-3.3.2-5).
An estimate of the transit would make the case rarer, by dropping some offers that arrive in time. That is a silent loss, and worse.
