# VSE-6b: a topic's large messages starved behind a wildcard while memory was in use

- **State:** fixed
- **Test:** `TestLargeTopicMessageDoesNotStarveWithoutSpareMemory`, `TestWildcardContinuesIfTheAwaitedTopicSendsNothing` in `internal/gateway/mqtt`
- **Change:** A wildcard no longer starves a topic's messages above 32 KiB on a gateway whose buffers are over an eighth full. That connection's wildcards can wait up to 1 s for such a message.

It followed from the code of [VSE-6](bug-VSE-6-queued-topic-message-evicts-clients.md), and was reproduced in the simulator. A client that took 1.1 s per message got one of four large messages in 50 deliveries.

**Cause.** The wildcards waited only until the backlog was empty. Egress had to fetch the message again by then, and a wildcard with several shards refilled the backlog first.

**Fix.** They wait until that topic has sent a message, and at most 1 s after the client has room.

**Scripts.** `topic_backlog_evicts_clients.py`, `topic_backlog_then_wildcards.py`, `backlog_check.py` and their controls still hold.
