# MQTT-2b: a library's offline queue can hide the end of a session that expired long ago

- **State:** documented, and no fault of the server: the first CONNACK had the flag, and MQTT-3.2.2-3 requires Session Present = 1 in the second.
- **Test:** `TestPublishConfirmsASessionWithoutAMark` and `TestPublishConfirmsASessionThatNoReplicaHasKept`, and `TestExpiredSessionIsReportedAfterTheRecreationOfItsShard`, in `internal/gateway/mqtt`
- **Behavior:** If 2,048 other sessions of its shard have expired since a client's own, or the shard has lost all of its replicas, a connection that breaks after a publish and before the SUBSCRIBE makes the next CONNACK have Session Present = 1. A program that reads the flag only in MQTT.js's `connect` event then stays without subscriptions; the example in docs/mqtt.md is safe.

The rest of [VMQ-3](bug-VMQ-3-publish-hides-expiry.md), reproduced on a simulated node.

No complete fix is possible:

1. A trace of the session can be missing. A shard that has lost all replicas has none. And any number of client IDs can expire, and return after any time, so bounded memory (X19) cannot tell each of them from an unused one.
   A higher limit only moves that point, and a Bloom filter errs in the other direction, like the attempt below.
2. Without a trace, the cluster sees a CONNECT, a CONNACK with Session Present = 0 that arrived, a PUBLISH and a close. A new client that only publishes sends exactly the same.
3. MQTT-3.2.2-3 and M8 require Session Present = 1 for that client, and a conforming one discards its unanswered publishes otherwise. So the other client gets it too.

**Fixed:** a re-created shard now inherits its survivor's marks. It needs `finalize`.

**Tried and undone:** a shard without a survivor took every key for marked, for one session expiry. The lost session was then reported. But a new client that only publishes
got Session Present = 0 at each reconnect too, which after a restart of the whole cluster would hold on every shard for 2 hours.

A program is safe if it remembers the flag from the CONNACK packet until its SUBACK. On real processes without the mark, the current example of `docs/mqtt.md` subscribed again, and the
previous one did not.
