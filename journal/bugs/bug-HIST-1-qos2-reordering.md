# HIST-1: one client's QoS 2 publishes were stored out of order

- **State:** fixed
- **Test:** `TestRepeatedQoS2PublishFollowsAPredecessorWithANewCounter` in `internal/gateway/mqtt`
- **Change:** Repeated QoS 2 publishes to a topic are stored in the order in which the client sends them; see MQTT-6.

Found by an independent model tester, with reconnects while two hosts paused.

An earlier publish can lose its receipt, because none of its attempts had an effect or because it is too old, while a later one keeps its own. On the next
connection the later one then had the lower counter and went first. The test reaches that state by age, which is deterministic; a seeded test with
pauses did not reach it. The fix of [MQTT-6](bug-MQTT-6-mixed-qos-reordering.md) orders by arrival, whichever receipts remain.
[CLI-5](bug-CLI-5-refusal-reorders-qos2.md) is another trigger.

`qos2_publishes_reordered.sh` and its control exit with 0.
