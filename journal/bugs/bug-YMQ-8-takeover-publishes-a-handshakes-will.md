# YMQ-8: a takeover published the will of a connection without a CONNACK

- **State:** fixed
- **Test:** `TestTakeoverDuringAHandshakePublishesNoWill` in `internal/gateway/mqtt`
- **Change:** An MQTT connection that is replaced while its will's shard fails over, before its CONNACK, no longer has that will published.

Independent model testers saw a will follow a pipelined DISCONNECT in 1 of 16,666 and 2 of 4,193 connections. With one of five brokers paused and a reconnect after 60 ms, up to 9 of 100 did, in 8 of 14 runs.

**Cause.** A closed handshake cancelled its will only after the will's shard had answered. The next connection waited 250 ms, and then found the will pending in the session's record.

**Fix.** The close discards the will at once, which also saves the record. No will followed in 8 such runs, and `will_model.py` held for 16,337 connections.
