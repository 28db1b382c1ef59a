# MQTT-2b: a library's offline queue can hide the end of a session that expired long ago

- **State:** open
- **Test:** `TestExpiredSessionIsReportedAfterManyOthersHaveExpired` in `internal/gateway/mqtt`
- **Known issue:** If 2,048 other sessions of its shard have expired since a client's own, or the shard was re-created, a connection that breaks after a publish and before the SUBSCRIBE makes the next CONNACK have Session Present = 1. A program that reads the flag only in MQTT.js's `connect` event then stays without subscriptions; the example in docs/mqtt.md is safe.

The rest of [VMQ-3](bug-VMQ-3-publish-hides-expiry.md), reproduced on a simulated node.

No complete fix is possible in bounded memory. Without a trace of the session, the cluster sees a CONNECT, a CONNACK that arrived, a PUBLISH and a close. A new client that only
publishes sends exactly the same. MQTT-3.2.2-3 requires Session Present = 1 for it, and a conforming one discards its unanswered publishes otherwise.

A program is safe if it remembers the flag from the CONNACK packet until its SUBACK. On real processes without the mark, the current example of `docs/mqtt.md` subscribed again, and the
previous one did not.
