# MOB-4b: a message that expires in the send window still arrives

- **State:** open
- **Test:** `TestOfferDoesNotExpireInTheSendWindow` in `internal/gateway/mqtt`
- **Known issue:** On a slow link with a backlog, a written MQTT message waits for 1 to 2 s, and longer behind a proxy that buffers. It arrives even if it expires meanwhile, and its remaining expiry omits that wait. Put the deadline of a short offer into its payload too.

What remains of [MOB-4](bug-MOB-4-catch-up-fills-the-send-queue.md). At 64 kbit/s, an offer of 1 s arrives after 1.9 s. Written bytes cannot be withdrawn. Dropping a message by an estimate of its transit would also drop some that arrive in time, and was not tried.
