# SES-14: a QoS 0 delivery behind a QoS 2 one was never sent if its connection closed

- **State:** fixed
- **Test:** `TestQoS0DeliveryBehindAQoS2OneFollowsAResume` in `internal/gateway/mqtt`, `TestBytesAfterACloseStayUnacknowledged` in `internal/driver/eventloop`
- **Change:** A persistent session no longer misses a QoS 0 message that was waiting for a save, or was written just after a close. It needs no `finalize`.

Found by an independent model tester, also on 8b2de0e and without a fault: 4 to 10 messages were missing after 40 reconnects, with no notice.

**Causes.** A delivery that waits behind one at QoS 2 was in none of the lists that hold back the saved cursor. And a socket discarded the bytes after its close without counting them as
unacknowledged, so they passed for received.

**Fix.** The held deliveries are listed, and the socket counts what it discards.

**Elsewhere.** That count also covers an answer after the close, and a delivery between a socket's failure and the gateway's notice of it.

**Scripts.** `held_qos0_lost.py` and its control hold, also with positions.
