# XMQ-6: a subject at its share cannot connect with a will

- **State:** open
- **Test:** `TestSubjectAboveItsShareConnectsWithAWill` in `internal/gateway/mqtt`
- **Known issue:** A subject at its share of the brokers' memory is refused an MQTT connection with a will. To remove its retained messages, connect without one.

Found by an independent model tester, as the rest of [PHO-7](bug-PHO-7-connect-refused-at-the-share.md), which exempts only the session's record.

**Tried and undone.** With the same exemption for a will, the removals passed. But a published will becomes a message without admission, and frees its record. So twelve devices
that reconnected in a loop took the brokers from 70% to 83% of their memory in a minute (YMQ-4), past the 80% from which all publishes are to be refused. At 87%, another client had no PUBACK for 15 s.
