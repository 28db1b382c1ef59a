# FLD-9b: each repeated QoS 2 delivery took a round trip

- **State:** fixed
- **Test:** `TestRepeatedQoS2DeliveriesAreReleasedWithinAFewRoundTrips` in `internal/gateway/mqtt`
- **Symptom:** After a reconnect, the QoS 2 deliveries that were in flight were released one per round trip, and later ones waited for them.

Found by an independent model tester. With 200 in flight and a round trip of 100 ms, Paho Python took 20.4 s, against 0.3 s without the break and 0.3 s with the fifth version (one run each).

**Cause.** Paho Java needs a PUBCOMP between two PUBRELs of one delivery, and libmosquitto needs all of them before the next delivery's ([mqtt-stock-clients](../mqtt-stock-clients.md#further-pubrels)).

**Fix.** The gateway cannot tell the libraries apart, and no order of packets is fast, safe for Paho Java, and keeps libmosquitto's two copies of a message together.
So the releases are serial for 1 s, and then share their round trips. A topic's last queued delivery still waits for all PUBRELs of its earlier ones.
libmosquitto then prints 1, 2, 1, 2, 3: it first gets each message in order, and ends with the newest, however many first copies have arrived.
A released delivery's key in the session record is its topic's hash, which the next connection needs for that rule. No reader used that key.

| 200 in flight, a round trip of 100 ms, one run each | Before | After | Deliveries |
|---|---|---|---|
| Paho Python | 20.4 s | 1.3 s | 200 |
| `mosquitto_sub`, MQTT 3.1.1 | 20.5 s | 1.5 s | 400, as before |

A local link was slow too, which the serial second hid at first. libmosquitto leaves Nagle's algorithm on, so each of its PUBCOMPs waited 40 ms for a delayed TCP acknowledgment.
The gateway now acknowledges at once while PUBRELs are queued: 200 deliveries to `mosquitto_sub` took 9.0 s before, 1.1 s with the shared round trips alone, and 0.04 s with both.

| Attempt | Result |
|---|---|
| Rounds of one PUBREL per delivery. Not built | If the first copy of 1 has arrived and that of 2 has not, libmosquitto prints 1, 2, 1 and ends with a stale value |
| Shared round trips from the sixth queued delivery on, without the serial second | 4 round trips for 100 deliveries. But `mosquitto_sub` got copies out of order even on a local link |
| One order of first PUBRELs across topics | Each topic's last delivery then holds up all later ones, so topics with two messages each would take half of the old time. No order across topics is promised |

The test had required that each copy directly follows its original, which takes one round trip per delivery by itself. It now checks the order of the first copies,
the last message of each topic, that no copy is left, and that no PUBREL precedes the previous one's PUBCOMP.

**Fixed: the exit of libmosquitto.** Deliveries that waited for their PUBRELs had left the window, so new ones joined the copies that the library still held.
After two breaks, `mosquitto_sub` exceeded its Receive Maximum of 20 in MQTT 5 and exited. They now count until their last PUBREL (`TestDeliveriesThatAwaitFurtherPubrelsKeepTheirWindow`).
