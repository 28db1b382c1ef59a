# LED10-1: a delivery at QoS 1 was repeated at QoS 2

- **State:** fixed
- **Test:** `TestRepetitionKeepsQoS1AfterASubscribeAtQoS2` in `internal/gateway/mqtt`

An independent model tester saw it in random sessions. A client left a QoS 1 delivery unacknowledged, subscribed again at QoS 2, and reconnected. The repetition had its packet identifier, but QoS 2, so the client got a second copy at the QoS that promises none.

**Cause.** A repetition took its QoS from the subscription, unless it had been sent at QoS 2.

**Fix.** A live message with a reserved identifier of QoS 1 is sent at QoS 1 at most. A retained one keeps the subscription's QoS, since the same copy can answer the later SUBSCRIBE (MQTT-3.8.4-8).

On real processes, 191 of 2,800 random sessions with mixed QoS had such a repetition before the fix, and none after it.

**Cost.** None: the lookup of the reservation existed.
