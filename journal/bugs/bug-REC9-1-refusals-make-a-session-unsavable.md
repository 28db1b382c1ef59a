# REC9-1: refused publishes made a session unsavable at full brokers

- **State:** fixed
- **Test:** `TestRefusedPublishesLeaveASessionAtFullBrokersItsDeliveries` and `TestNoPublishFollowsARefusalThatItsSessionCannotSave` in `internal/gateway/mqtt`

An independent model tester let an MQTT 5 session publish while its subject was at its share. After 10 to 86 refusals, or one burst at QoS 2, each connection was closed. The session repeated or missed messages, and then ended.

**Cause.** Each refusal and each QoS 2 publish adds a receipt to the session's record. The shard refused that growth as it had refused the publish, and a failed save closed the connection without its cursors. Before that, the receipts had used up the space of the QoS 2 deliveries.

**Fix.** Only a publish needs a new receipt. So the write is repeated without the new ones, and the gateway refuses the publishes that they must precede, with the shard's status (`gateway/mqtt/unsaved_receipts.go`). Each further such publish tries the save again.

**Rejected.** To drop the refusals from the record and go on would let a repeated publish be stored after its successor.

**Cost.** At the share, each such publish takes one refused write and one smaller one. A small publish is refused while its topic's refusals cannot be saved, even if the brokers would take it. A QoS 2 publish no longer borrows the space of the deliveries.
