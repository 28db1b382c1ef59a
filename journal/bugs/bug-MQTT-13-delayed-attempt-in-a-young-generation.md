# MQTT-13: a QoS 2 publish was stored twice in the first seconds of a re-created shard

- **State:** fixed
- **Test:** `TestDelayedQoS2AttemptIsStoredOnceInARecreatedShard`, `TestUnresolvedQoS2RepetitionWaitsForBrokerMemory` in `internal/gateway/mqtt`
- **Change:** A QoS 2 publish whose attempts overtake each other shortly after its shard's re-creation is stored once, and its retry no longer closes the connection. It works before `finalize`.

Found by an independent model tester's checker, as `stored_twice` and `duplicate_mqtt_qos2` after two of three hosts were killed. It was more than
[K9](bug-K9-state-reverts-beyond-f.md): in the traced run the publish began 5 s after the kills, and both copies had the new generation, 50 ms apart.

## Cause

A generation that is not 10 s older than a publish answers each retry of it with "unknown", since the lost generation may have had it. The gateway took that answer for
"never accepted", and gave the publish a new counter. But the shard still accepted the first attempt if that arrived later, as through a deposed leader or from a paused gateway.

## Fix

A session's QoS 2 attempts carry no retry age, unless they are lookups. Whichever copy arrives first is stored, and the others are duplicates. "Unknown" then means that the
shard has passed the counter, so no copy can follow.

The age also made a full broker answer "busy" instead of refusing. The first version of the fix lacked that, and closed such a connection at once. The gateway now translates that refusal itself.

## Elsewhere

The SDK and HTTP report "unknown" to their caller, and a publish with `producer_id` keeps its counter.
