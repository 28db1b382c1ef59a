# FLD-9b: each repeated QoS 2 delivery takes a round trip

- **State:** open
- **Test:** `TestRepeatedQoS2DeliveriesAreReleasedWithinAFewRoundTrips` in `internal/gateway/mqtt`
- **Symptom:** After a reconnect, the QoS 2 deliveries that were in flight are released one per round trip, and later ones wait for them.

Found by an independent model tester. With 200 in flight and a round trip of 100 ms, Paho Python took 20.4 s, against 0.3 s without the break and 0.3 s with the fifth version (one run each).

**Cause.** Paho Java needs a PUBCOMP between two PUBRELs of one delivery, and libmosquitto needs all of them before the next delivery's ([mqtt-stock-clients](../mqtt-stock-clients.md#further-pubrels)).

**Not fixed.** The gateway cannot tell the libraries apart. Rounds of one PUBREL per delivery, with the last ones in order, were considered and not built: the gateway
knows only that a PUBLISH may have arrived. If the first copy of 1 did and that of 2 did not, libmosquitto prints 1, 2, 1 and ends with a stale value.

**Fixed: the exit of libmosquitto.** Deliveries that waited for their PUBRELs had left the window, so new ones joined the copies that the library still held.
After two breaks, `mosquitto_sub` exceeded its Receive Maximum of 20 in MQTT 5 and exited. They now count until their last PUBREL (`TestDeliveriesThatAwaitFurtherPubrelsKeepTheirWindow`).
