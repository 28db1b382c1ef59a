# R1: an acknowledged publish was stored before its predecessor

- **State:** fixed
- **Test:** `TestRepeatedPublishesOfBothQoSKeepTheirOrder`, `TestRepeatedQoS2PublishFollowsAPredecessorWithANewCounter` in `internal/gateway/mqtt`
- **Change:** An MQTT client's repeated publishes keep their order; see MQTT-6.

Found by an independent model tester's checker, for its publishers 100 and 200, while one host's traffic was delayed by 0.7 s.

**Publisher 100** is an MQTT client. Its case did not recur in four runs of that scenario on the released build. It fits
[MQTT-6](bug-MQTT-6-mixed-qos-reordering.md) and [HIST-1](bug-HIST-1-qos2-reordering.md), but was not traced. Two runs on the fixed build had no violation.

**Publisher 200 is no bug.** It sends HTTP requests without keys, and gives each up after 0.7 s. The checker's current rule omits those with an unknown outcome.
With a copy of `hostcheck` that includes them, the released build showed the violation three times in three runs, each with such a predecessor. The client had
closed that connection and sent the next request on another. Order is promised within a connection, and over HTTP only after a 200.

An independent model reviewer checked the verdict on HTTP, and agreed.
