# K5b: a QoS 0 message that its client never reads is lost without a notice

- **State:** documented, and no fault of the server: QoS 0 is at most once.
- **Test:** `TestArrivedQoS0MessageIsNotRepeated` in `internal/gateway/mqtt`
- **Behavior:** A persistent MQTT session does not repeat a QoS 0 message that reached the client's host or a proxy and was never read. Use QoS 1, or resume from a position.

From the project's earlier records; it is the part of [K5](bug-K5-qos0-skipped-after-a-resume.md) that remains. It was reproduced on real processes and in the simulator.

## No fix is possible

Take two runs in which the client's TCP acknowledges a QoS 0 PUBLISH, and the host then loses power. In the first the program has read the message, and in the second it has not.
MQTT has no answer at QoS 0, and a CONNECT has no position, so the cluster gets the same segments in both. It must treat both resumes alike:

| Action | Wrong in |
|---|---|
| Skip the message | The second run: this bug |
| Repeat it | The first: QoS 0 is at most once (MQTT 4.3.1), and every such resume would repeat its whole window |
| Report a gap | The first: it ends a session that has missed nothing (M8, M9) |

The server cannot ask either. It has no PINGREQ, and may send no QoS 1 message to a QoS 0 subscription (MQTT-3.8.4-8). An answer could also be lost, which gives the same two runs.
