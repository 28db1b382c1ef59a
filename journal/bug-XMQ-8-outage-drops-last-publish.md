# XMQ-8: an outage of 5 s dropped the publish before a DISCONNECT

- **State:** fixed
- **Test:** `TestPublishBeforeADisconnectOutlastsAnOutage` in `internal/gateway/mqtt`
- **Change:** A gateway retries a QoS 1 or 2 publish for the full 30 s even if its client has sent a DISCONNECT. A drain waits for that, within `--shutdown-timeout`.

Found by an independent model tester. Devices sent a retained "offline" and a DISCONNECT without waiting, and up to 20 of 20 stayed "online".

**Cause.** A closed connection gave up after 3 s without a leader, since its client would repeat the publish. One that has disconnected does not.

**Fix.** It retries as an open one does. After 30 s the unacknowledged publish is still dropped, and a will never follows a DISCONNECT that was handled.

**Scripts.** `outage_drops_publish_and_will.py` and its control hold.
