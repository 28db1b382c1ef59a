# VSE-4: a repeated SUBSCRIBE's retained message followed the topic's later queued ones

- **State:** fixed
- **Test:** `TestRepeatedSubscribeOmitsARetainedMessageThatIsQueued` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester. The client got `1, 2, 3, 1` after the SUBACK.

Since [MQTT-14](bug-MQTT-14-wildcard-starves-subscriptions.md), a topic's cursor passes the messages in the backlog. A retained message is now also omitted if its live copy is there.

**Scripts.** `repeated_subscribe_reorders.py` and its control hold.
