# QMQ-2: over a link with a delay, a PINGREQ behind 900 kB was not found in time

- **State:** fixed
- **Test:** `TestPingBehindTheTCPWindowIsAnswered` in `internal/gateway/mqtt`
- **Change:** None: the entry of PER-2 covers it.

Found by an independent model tester, as the rest of [PER-2](bug-PER-2-rate-blocks-pings.md). Paho and MQTT.js timed out, and lost over half of 900 messages at QoS 0.

**Cause.** Each search read only one TCP window, and the next came up to 5 s later.

**Fix.** After a large read, the next search follows in 20 ms, with a backoff. `delayed_link_hides_ping.py` holds.
