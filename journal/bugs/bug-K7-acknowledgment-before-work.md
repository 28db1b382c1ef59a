# K7: a group member at QoS 0, or with an `async` MQTT.js listener, loses messages in a crash

- **State:** documented, and no fault of the server: a PUBACK passes the ownership of the message, and QoS 0 has none.
- **Test:** `TestAcknowledgedMessageIsNotRedelivered` in `internal/gateway/mqtt`
- **Behavior:** An MQTT member that subscribes at QoS 0, or acknowledges before its work as an `async` listener of MQTT.js does, loses those messages if it crashes. The same holds with Mosquitto; use QoS 1 and `handleMessage`.

From the project's earlier records. An MQTT.js worker with a persistent session and an `async` listener crashed after it had received 100 messages. None reached the restarted worker, at QoS 0 or 1, with Hivelane or with Mosquitto 2.0.11 (one run each).

**Cause.** The acknowledgment precedes the work: the library sends the PUBACK when the listener returns its promise, and QoS 0 has none.

**No fix is possible.** A worker that finished its messages and then crashed sends the same bytes. Repeating acknowledged messages after every abnormal close would run that worker's calls twice,
and no time limit would cover all unfinished work. MQTT forbids a delivery above the subscription's QoS.
