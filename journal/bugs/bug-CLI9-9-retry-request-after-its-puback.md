# CLI9-9: a retry request that followed its PUBACK was ignored

- **State:** fixed
- **Test:** `TestRetryRequestThatWaitsForAReplayMakesADeadLetter`, `TestCloseInAReplayGivesUpTheCallsThatItHasAcknowledged`, `TestSlowCallOfAResumedMemberDelaysNoOtherTopic`, `TestCopiesOfAcknowledgedMessagesAreBoundedAndFreed` and `TestRetryRequestAfterItsPubackIsAnError` in `internal/gateway/mqtt`

An independent model tester let MQTT.js members send their retry requests at QoS 1 over connections that broke. They lost 127 of 360 messages. Another found MQT9-1 and MQT9-2 in the first fix. [CLI9-9b](bug-CLI9-9b-request-dropped-in-a-replay.md) remains.

**Cause.** After a CONNACK, MQTT.js replays its stored publishes one at a time. Until the last answer it queues each new publish, at any QoS, and writes PUBACKs at once. The gateway took the late request for one of an earlier connection.

**Fix** (`gateway/mqtt/late_retry.go`). A member keeps a copy of each message whose PUBACK has overtaken the answer to a publish, and a late request makes it a dead letter. The order of the packets alone shows when the copies can go, and nothing waits. MQTT.js drops its queue at a close, so an abnormal close in a replay of DUP publishes or earlier requests gives up that replay's messages as `unconfirmed`. A late request without a copy closes the connection, and is a problem in `hivelane status`.

| Option | Result |
|---|---|
| Stop the deliveries in a suspected replay, and apply its PUBACKs after 0.5 s of silence | Built first. It lost 1 of 360 messages: the link had stalled before its break, so the silence proved nothing. |
| The same, but repeat the messages if the replay is proven (09d64b24) | Removed. One slow call stopped a concurrent member for its whole duration (MQT9-1), and a replay of 4 s without DUP flags lost 46 of 50 (MQT9-2). No timeout tells a replay from a client's ordinary publishes. |
| Find the end with a PUBREL for an unused identifier | Exact, but rumqttc fails at such a packet ([mqtt-overtaking](../mqtt-overtaking.md)). |
| Refuse requests above QoS 0 | Breaks working programs, and any other stored publish holds a QoS 0 request back too. |
| Repeat the message at the late request | Its topic's cursor has passed it, and its successors may be handled. |

**Cost.** Such a message gets no further attempt until an operator redelivers it, and an `unconfirmed` one may have succeeded. With requests at QoS 1 and a break every 2.5 s, the persistent members had 34 to 54 dead letters for 60 messages. A member that publishes above QoS 0 in its calls copies each delivery, and keeps up to 4,096 of them or 4 MiB, which are charged to it.
