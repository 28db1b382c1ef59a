# LAS9-2b: a replay of retry requests without the DUP flag lasts until the next ping

- **State:** open
- **Outcome:** no fix is possible
- **Test:** `TestIdleMemberWhoseEarlierRequestLacksTheDuplicateFlagGetsNoDeadLetter` in `internal/gateway/mqtt`
- **Known issue:** If an MQTT group member sends a retry request of its previous connection above QoS 0 and without the DUP flag, and is then idle, a break or a shutdown of its gateway before its next ping makes `unconfirmed` dead letters of the messages that it handled before the answer. Nothing is lost. Send retry requests at QoS 0, as the manual does.

What remains of [LAS9-2](bug-LAS9-2-unconfirmed-dead-letters-after-a-replay.md). It was found by reading.

The gateway receives such a request, the PUBACK of a delivery, and then nothing until the close. Two clients send exactly that:

- MQTT.js, which made the request while offline. Its next call has failed, and its link has stalled before the answer, so that call's request is still in its queue.
- rumqttc, which repeats the request without the flag. Its next call has succeeded.

Without a dead letter, the first loses a message. Only a packet that the client must answer tells them apart. A PUBLISH would reach the application, and at a PUBREL rumqttc closes its connection, which makes the same dead letters at once. So the choice is between a false dead letter and a loss.
