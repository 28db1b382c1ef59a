# UNL-54: a long call repeats after a drain, and a group's window after the loss of its home

- **State:** documented, and no fault of the server: both repeat instead of losing.
- **Test:** `TestCallThatOutlastsADrainIsRepeatedOnlyAfterItsTimeout` in `internal/gateway/group`
- **Behavior:** A drain repeats the calls of an MQTT member that outlast it. A group whose home is lost without a survivor repeats its retention window, after a notice.

From the project's earlier records. The first part is the limit that remains of [K18b](bug-K18b-unreported-call-repeats.md): without a result, a gateway can only repeat a message or lose it.
The second needs the loss of all replicas of a shard, which have the only copy of the progress ([group-coordinator.md](../group-coordinator.md)). The test covers the first part.
