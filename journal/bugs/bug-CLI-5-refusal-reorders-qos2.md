# CLI-5: a refusal for memory reordered an MQTT 3.1.1 session's QoS 2 publishes

- **State:** fixed
- **Test:** `TestRepeatedQoS2PublishFollowsAPredecessorWithANewCounter` in `internal/gateway/mqtt`
- **Change:** Repeated QoS 2 publishes keep their order after a refusal has closed their connection; see MQTT-6.

Found by an independent model tester. The refused publish lost its receipt and the later ones kept theirs, which is [HIST-1](bug-HIST-1-qos2-reordering.md) with another trigger.

`refusal_under_memory_limit.py` and its control exit with 0.
