# YMQ-2: the retried publishes of closed connections filled a gateway

- **State:** fixed
- **Test:** `TestLatePublishesDoNotFillTheGateway` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester, as a regression of the fix of [XMQ-8](bug-XMQ-8-outage-drops-last-publish.md). In one shard's outage, closed connections kept their publishes for 30 s, and the gateway closed clients of healthy shards.

That fix was undone, and the tester's script then held. The test fails with that fix, and the script also holds with its replacement.
