# FMQ-4: at full brokers, a QoS 2 session was closed at each resume until its messages had expired

- **State:** fixed
- **Test:** `TestQoS2SessionResumesAtFullBrokers` in `internal/gateway/mqtt`
- **Change:** A persistent MQTT session gets its QoS 2 messages although its subject is at its share of the brokers' memory. Its record may use their reserve for that, up to 86% of `--memory-limit`. It needs no `finalize`.

Found by an independent model tester. Without tokens, or with one subject for many sessions, a session with 25 waiting messages got none. 8b2de0e does the same with 200, since its entries are smaller.

**Cause.** The save before a PUBLISH lists every delivery in flight. That growth was refused for the principal's share, the connection closed, and the next one attempted the same save.

**Fix.** The gateway marks such a save unless it also adds subscriptions, and the leader admits it from the reserve.
If it is still refused, that gateway gives the session one QoS 2 delivery at a time for a minute. What remains is [FMQ-4b](bug-FMQ-4b-no-room-for-one-delivery.md).

**Cost.** Those records count toward the clients' 80%, so many at once can get all publishes to nearly full brokers refused: [HMQ-1](bug-HMQ-1-offline-qos2-sessions-fill-the-reserve.md).

**Scripts.** `full_qos2_loss.py` with 200 messages and `full_resume.py` hold.
