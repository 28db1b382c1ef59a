# PHO-2: a repeated wildcard SUBSCRIBE sent a retained message after its successors

- **State:** fixed
- **Test:** `TestRepeatedWildcardSubscribeKeepsTheOrderOfQueuedMessages`, `TestRepeatedWildcardSubscribeOfAPersistentSessionKeepsTheOrder`, `TestWithheldDeliveriesWaitOnlyForTheirOwnShard` in `internal/gateway/mqtt`
- **Change:** An MQTT client that is behind on a wildcard and repeats that SUBSCRIBE gets each retained message before the topic's queued later ones, which wait for their shard meanwhile.

Found by an independent model tester: `2, 3`, and then the retained 1. Mosquitto gave the same order in that tester's run.

**Cause.** The scan starts at cursors that have passed the backlog, and its messages joined the end of it.

**Two attempts failed.**

- Inserting the retained message into the backlog changed nothing on real processes: a prompt client empties the backlog before the page arrives.
- Dropping the queued messages and moving the cursors back gave the right order, but lost those that had left the window ([XMQ-5](bug-XMQ-5-resubscribe-drops-queued.md)).

**Fix** (`withheld_deliveries.go`). The queued messages move to a list for each shard, and return to the backlog after that shard's last page. They still hold back the saved cursors.
A retained message whose live copy is among them is sent only as that copy, as for a topic.
For the bound on the withheld messages, see [PHO-2b](bug-PHO-2b-limit-of-withheld-messages.md).

**Elsewhere.** A topic's queued messages waited only 1 s for the read of its retained message, and all others waited behind them ([PHO-8](bug-PHO-8-retained-scan-follows-queued.md)). They are now withheld too
(`TestRetainedMessagesOfManyTopicsPrecedeQueuedOnesBehindAFullBacklog`), also during the SUBSCRIBE's save (`TestQueuedQoS2DeliveryDuringTheSaveOfASubscribeFollowsTheRetainedMessage`).

**Test changed.** For that case, the expected failure had named a live copy with the RETAIN flag as the right result. A program that ignores retained messages would lose it, so the test expects no flag.

**Scripts.** `wildcard_retained_follows_queued.py`, `resubscribe_drops_queued.py` and their controls hold.
A random model with repeated SUBSCRIBE packets had 289 such inversions in 539 sessions before the fix, and none in 917 after it.
