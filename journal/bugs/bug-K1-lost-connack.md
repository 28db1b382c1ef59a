# K1: a client that missed one CONNACK got no notice of a gap

- **State:** fixed
- **Test:** `TestGapIsReportedUntilTheClientSubscribes` in `internal/gateway/mqtt`
- **Change:** A lost CONNACK no longer hides a gap from an MQTT client, whatever it has sent on that connection; see MQTT-2.

From the project's earlier records. The earlier fix held only for a client that sent nothing on the connection whose CONNACK it missed.
[MQTT-2](bug-MQTT-2-publish-hides-gap.md) has the cause and the fix, and [MQTT-3](bug-MQTT-3-ended-session-returns.md) covers a gateway's death.
The control of `pipelined_packet_hides_gap.py` is the original case, a purge and an unread CONNACK, and exits with 0.
