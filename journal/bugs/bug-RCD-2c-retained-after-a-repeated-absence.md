# RCD-2c: after a repeated Session Present = 0, the retained message came twice or late

- **State:** fixed
- **Test:** `TestRepeatedAbsenceIsAnEmptySession` in `internal/gateway/mqtt`
- **Change:** After a repeated Session Present = 0, the messages of a subscription that the client does not repeat start 1 s later.

Found by an independent model tester's checker, in 11 of about 12,000 subscriptions to a topic. It had kept five traces, and each had a SUBSCRIBE after a second Session Present = 0.
Another run kept all traces, and so had all of its 33 cases in 16,145 subscriptions.

**Cause.** The session keeps the unanswered subscription, since discarding its deliveries lost messages ([XMQ-1](bug-XMQ-1-absent-session-drops-qos2.md)). It delivered from the CONNACK on, and the client's
first SUBSCRIBE was thus a repetition. Like [RCD-2](bug-RCD-2-absent-session-keeps-state.md), this follows from the fixes of K1 and MQTT-2; 8b2de0e was not run.

**Fix** (`absent_subscriptions.go`). Such a subscription waits for the SUBSCRIBE. If its retained message follows its cursor, the live copy gets the RETAIN flag.
[RCD-2d](bug-RCD-2d-late-subscribe-after-a-repeated-absence.md) is what remains.

**Scripts.** A raw client got `1, 2` and the retained 1 before the fix, and the retained 1 and then 2 after it, for a topic and for a wildcard.
The checker had no case in 32,271 subscriptions to a topic.
