# PHO-8: behind a full backlog, a topic's retained message followed its successors

- **State:** fixed
- **Test:** `TestRetainedMessagePrecedesQueuedOnesBehindAFullBacklog` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester, in up to 3 of 10 rounds.

**Cause.** With a full backlog, a SUBSCRIBE reads the retained message again later. The topic's queued messages were sent meanwhile.

**Fix.** They wait for that read. [PHO-2](bug-PHO-2-wildcard-retained-follows-queued.md) removed a first limit of 1 s.

**Scripts.** `retained_scan_follows_queued_messages.py` and its control hold.
