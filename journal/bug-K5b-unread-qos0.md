# K5b: a QoS 0 message that its client never reads is lost without a notice

- **State:** open
- **Test:** `TestUnreadQoS0MessageFollowsAResume` in `internal/gateway/mqtt`
- **Known issue:** A persistent MQTT session does not repeat a QoS 0 message that reached the client's host or a proxy and was never read. Use QoS 1, or resume from a position.

From the project's earlier records; it is the part of [K5](bug-K5-qos0-skipped-after-a-resume.md) that remains. It was reproduced on real processes and in the simulator.

No fix is possible. MQTT has no acknowledgment at QoS 0. A client that reads a message and then loses its network sends exactly the same segments as one whose program dies
before the read. So the server could only repeat every QoS 0 message of the window, or report a gap, at each resume.
