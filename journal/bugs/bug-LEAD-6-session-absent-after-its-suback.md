# LEAD-6: a session was absent after its SUBACK

- **State:** fixed
- **Test:** `TestSubscribeAfterTheConnackConfirmsASessionWithAPipelinedPublish` in `internal/gateway/mqtt`

An independent model reviewer let Paho publish while it connected, and subscribe from `on_connect`. After a gateway's restart it had Session Present = 0, and lacked a message.

**Cause.** After one pipelined packet, all input of the next 20 ms counted as sent before the CONNACK. So the SUBSCRIBE confirmed nothing.

**Fix.** The gateway reads the socket before the CONNACK leaves, and only those bytes count as pipelined. The timer is gone.

**Cost.** One more read for a client that pipelines. A gateway without spare memory reads only 16 KiB, and treats the rest as in [K1b](../../docs/known-issues.md).
