# WMQ-3: one large message closed clients whose wildcard backlog grew afterwards

- **State:** fixed
- **Test:** `TestLargeTopicMessageLeavesMemoryForTheWildcards` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester: 80 of 900 clients were closed.

After [VSE-6](bug-VSE-6-queued-topic-message-evicts-clients.md), the copies of a topic's message could take seven eighths of the gateway's buffers, and the wildcards then exceeded the rest.
A message above 32 KiB is now queued only within the first eighth. Beyond that, it waits behind its cursor.

**Scripts.** `topic_backlog_then_wildcards.py` and its control hold.
