# PHO-2: a repeated SUBSCRIBE can send a retained message after its successors

- **State:** open
- **Test:** `TestRepeatedWildcardSubscribeKeepsTheOrderOfQueuedMessages` in `internal/gateway/mqtt`
- **Known issue:** An MQTT client that is behind on a wildcard and repeats that SUBSCRIBE gets a topic's retained message after its queued later ones, even if that message was queued too.

Found by an independent model tester: `2, 3`, and then the retained 1. Mosquitto gave the same order in that tester's run.

**Cause.** The scan starts at cursors that have passed the backlog, and its messages join the end of it.

**Two attempts failed.**

- Inserting the retained message into the backlog changed nothing on real processes: a prompt client empties the backlog before the page arrives.
- Dropping the queued messages and moving the cursors back gave the right order, but lost those that had left the window ([XMQ-5](bug-XMQ-5-resubscribe-drops-queued.md)).

Holding them until every page has been read would let one unavailable shard delay the others, and the pages need the room that they take.

By the code, an exact topic of that connection is affected if the read of its retained message waits over 1 s. That was not reproduced.
