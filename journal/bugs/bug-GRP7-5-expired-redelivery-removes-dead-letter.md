# GRP7-5: an MQTT member removed a redelivered dead letter that it never got

- **State:** fixed
- **Test:** `TestExpiredRedeliveryKeepsItsDeadLetter` in `internal/gateway/group`

An independent model tester redelivered ten dead letters with an expiry of 5 s, and started an MQTT member 8 s later. None was handled or listed.

**Cause.** The sink gave the same outcome for an expired copy as for one sent at QoS 0, so the dead letter was settled.

**Fix.** An expired message has its own outcome, which passes the copy and leaves the dead letter.

**Cost.** As for any unacknowledged copy, the next `redeliver` skips it until the copy has left the retention window.
