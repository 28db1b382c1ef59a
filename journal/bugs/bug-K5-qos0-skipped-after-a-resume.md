# K5: a persistent session skipped QoS 0 messages after a gateway's death

- **State:** fixed
- **Test:** `TestQoS0MessagesFollowAResumeAfterTheGatewayDies`, `TestQoS0IsRepeatedOnceAfterTheGatewayDies` in `internal/gateway/mqtt`
- **Change:** After a gateway's death, a persistent session gets every QoS 0 message since its last save, where it used to skip all before the reconnect. Those that had arrived are then repeated, for up to 10 s or 1,000 deliveries. It works before `finalize`.

From the project's earlier records. On real processes, a message that was published between a gateway's kill and the resume did not arrive with the released build, and does now.

## Cause

A resume without a final save skipped every QoS 0 message before its CONNECT on purpose, since the dead gateway may have sent any of them.

## Fix

Two rules conflict here: MQTT's "at most once", and a resume without a gap. No gateway can know which messages the dead one has sent, so the one that loses no data stays. Messages
that a save knows to have arrived are still not repeated.

`TestQoS0IsNotRepeatedAfterTheGatewayDies` asserted the skip. Its replacement has the same steps, and expects exactly one repetition.

Two alternatives were rejected by argument. A save before each delivery still loses what the gateway had not sent. Reporting a gap would end the session, and lose its QoS 1 messages too.

A message that reached its client's host and was never read is still lost: see [K5b](bug-K5b-unread-qos0.md).
