# CLI9-9: a retry request that followed its PUBACK was ignored

- **State:** fixed
- **Test:** `TestRetryRequestThatWaitsForAReplayStillApplies`, `TestReplayOnAStalledLinkAcknowledgesNothing`, `TestCloseInAReplayRepeatsTheAcknowledgedCall`, `TestReplayWaitsForAnAnswerThroughAnOutage`, `TestMemberThatPublishesWithoutAReplayIsAcknowledged` and `TestRetryRequestAfterItsPubackIsAnError` in `internal/gateway/mqtt`

An independent model tester let MQTT.js members send their retry requests at QoS 1 over connections that broke. They lost 127 of 360 messages.

**Cause.** After a CONNACK, MQTT.js replays its stored publishes one at a time. Until the last answer it queues each new publish, at any QoS, and writes PUBACKs at once. The gateway took the late request for one of an earlier connection.

**Fix** (`gateway/mqtt/publish_replay.go`). If a resumed member's first packet needs an answer, a replay may be in progress. The member gets no further delivery, and its PUBACKs are provisional, so the order of the two packets does not matter. If the replay is proven, by a DUP flag or a request for an earlier connection's delivery, they never take effect: the messages are repeated behind the last answer, without an attempt. A second publish before the client can have read the first answer disproves the replay, which spares Paho. Any other request after its PUBACK closes the connection, and is a problem in `hivelane status`.

| Option | Result |
|---|---|
| Apply the provisional PUBACKs after 0.5 s of silence | Built first. It lost 1 of 360 messages: the link had stalled before its break, so the silence proved nothing. |
| Find the end with a PUBREL for an unused identifier | Exact, but rumqttc fails at such a packet ([mqtt-overtaking](../mqtt-overtaking.md)). |
| Refuse requests above QoS 0 | Breaks working programs, and any other stored publish holds a QoS 0 request back too. |
| Repeat after every suspected replay | A worker whose handler publishes would run a successful call twice after each restart of its gateway. |

**Limit.** An ordinary publish that was never sent has no DUP flag, and looks like a handler's own. If a replay has only those, its PUBACKs take effect after 0.5 s of silence or 2 s in all. A request that comes later gets the error, and one that is lost in a stall of that length gets nothing. The manual's worker publishes through a second client, and so has no such replay.

**Cost.** A resumed member whose first packet needs an answer pauses once, for 0.5 s, or 2 s if it keeps publishing, or until that answer if its shard is unavailable. A proven replay repeats the calls that were in flight, at most the member's first window.
