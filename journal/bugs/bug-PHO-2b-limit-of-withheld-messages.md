# PHO-2b: behind 4 MiB of queued messages, a retained message could follow its successors

- **State:** fixed
- **Test:** `TestRetainedMessagePrecedesQueuedOnesAtTheLimitOfWithheldBytes` and `TestLimitOfWithheldBytesBoundsMemoryAndStopsNoOtherShard` in `internal/gateway/mqtt`
- **Change:** A repeated MQTT SUBSCRIBE gets each retained message before the topic's queued later ones, however many are queued.

The rest of [PHO-2](bug-PHO-2-wildcard-retained-follows-queued.md), found in a review and reproduced in the simulator with four wildcards and a message of 1 MiB.

**Cause.** Each SUBSCRIBE can move another backlog out of the way, so the withheld messages need a bound. At that bound, a further filter's messages stayed in the backlog.

**Fix.** Queued messages are always withheld, which takes no more memory. From 4 MiB on, no further backlog forms: a message that the client has no room for waits behind its cursor.
Pages and other shards continue as the client makes room, so an unavailable shard stops neither.

**Cost.** At that limit, a client with a small Receive Maximum causes more scans.
