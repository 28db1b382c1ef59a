# MQTT-2b: a library's offline queue can hide the end of an expired session

- **State:** open
- **Test:** `TestExpiredSessionIsReportedAfterQueuedPublishes` in `internal/gateway/mqtt`
- **Known issue:** If an MQTT session has expired, and the next connection breaks after a publish but before the program has subscribed, the following CONNACK has Session Present = 1. MQTT.js sends its offline queue before it emits `connect`, so its program then stays without subscriptions.

The rest of [MQTT-2](bug-MQTT-2-publish-hides-gap.md), which an independent model tester named under "Elsewhere". It was reproduced in the simulator.

## Why it stays

Once the record has expired, the cluster sees a CONNECT without a session, a CONNACK that arrived, a PUBLISH and a close. A new client that only publishes sends exactly
the same. MQTT-3.2.2-3 requires Session Present = 1 for it, and a conforming one discards its unanswered publishes otherwise, which ends QoS 2's exactly-once.

Only a record of every expired session can tell them apart. No bound on its lifetime covers every absence, and each would hold one of a shard's 50,000 records, so expired
sessions would refuse new ones. That was rejected by argument, and not built.

A program is safe if it remembers the flag from the CONNACK packet itself until its SUBACK, as the example in `docs/mqtt.md` does.
