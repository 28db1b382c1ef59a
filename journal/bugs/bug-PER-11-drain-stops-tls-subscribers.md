# PER-11: a drain made busy libmosquitto subscribers with TLS exit

- **State:** fixed
- **Test:** `TestDrainWaitsForThePubackOfADelivery` in `internal/gateway/mqtt`
- **Change:** A gateway that drains waits up to 1 s for an MQTT connection's PUBACKs before it closes that connection.

Found by an independent model tester: 17 of 70 `mosquitto_sub` exited at a SIGTERM of their gateway. 8b2de0e has it too.

**Cause.** The gateway closed with QoS 1 deliveries in flight. Their PUBACKs met a closed socket, and libmosquitto takes a failed TLS write for a fatal error.

**Fix.** The drain's wait for QoS 2 deliveries covers QoS 1 too. A subscriber that is more than 1 s behind still meets that error, which is [K33](bug-K33-tls-clients-stop.md).

**Scripts.** In `drain_stops_tls_subscribers.py`, 8 of 30 subscribers exited before the fix, and none of 70 after it.
