# SDK-4: an oversized publish breaks each new connection

- **State:** fixed
- **Test:** `TestPayloadLimitEndsNoConnection` in `internal/gateway`
- **Change:** A publish above `--max-payload` is refused, with any SDK, and stops no other. A gateway now reads native frames of up to 1 MiB plus 64 KiB whatever that flag says.

It was found by an independent model tester: with `--max-payload 64KiB`, one publish of 200 KiB caused about 90 reconnects, and stopped the connection's other publishes for 30 s.

**Cause.** The limit on a frame followed `--max-payload`, and a larger frame was a protocol error. The SDK does not know the flag, and repeated the publish on each connection.

**Fix.** Every native frame has the protocol's limit, and the existing check refuses the payload.

**Elsewhere.** It also fixes [STR-7](bug-STR-7-max-payload-limits-cursors.md). MQTT keeps the smaller limit, since its standard has Maximum Packet Size and a disconnect for this case.

**Scripts.** `oversized_publish_reconnect_loop.sh` and its control exit with 0. The case also holds with the previous release's SDK.
