# RCD-2c: after a repeated Session Present = 0, the retained message comes twice or late

- **State:** open
- **Test:** `TestSubscribeAfterARepeatedAbsenceStartsWithTheRetainedMessage` in `internal/gateway/mqtt`
- **Known issue:** If a new session's connection breaks before the SUBACK, the next one has Session Present = 0 but already gets that subscription's messages. Its SUBSCRIBE then brings the retained message again, after any later ones.

Found by an independent model tester's checker, in 11 of about 12,000 subscriptions to a topic. Three traces were read, and each had that sequence.

**Cause.** The session keeps the unanswered subscription, since discarding its deliveries lost messages ([XMQ-1](bug-XMQ-1-absent-session-drops-qos2.md)). For the gateway, the client's
first SUBSCRIBE is thus a repetition. Like [RCD-2](bug-RCD-2-absent-session-keeps-state.md), this follows from the fixes of K1 and MQTT-2; 8b2de0e was not run.

**Not tried.** The first repetition on such a connection could omit a retained message that the connection has already delivered.
