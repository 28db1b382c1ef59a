# CLI-8: a wildcard session with short connections never finishes its retained messages

- **State:** fixed
- **Test:** `TestShortConnectionsReceiveAllRetainedMessages` in `internal/gateway/mqtt`
- **Change:** A resumed wildcard continues with the retained messages that it has not acknowledged. It needs `finalize`. Meanwhile the session's record has up to one topic name per shard.

Found by an independent model tester. In 20 connections of 1,000 deliveries each, a client got under 1,800 of 4,000 retained messages, and at most 40 of 200 live ones.

**Cause.** The session stored only that retained messages were missing. Each resume read all shards again, and a shard's live messages wait for its retained ones.

**Fix** (`retained_progress.go`). Session format 5 has each shard's last acknowledged topic, which the resume passes to the feed as the SDK does. A SUBSCRIBE clears it before its save.
The names count toward the session's 512 KiB; see [LOG-2](bug-LOG-2-retained-progress-overflows.md).

**Scripts.** `retained_scan_restarts.py` and its control hold, with 4,200 deliveries for 4,200 messages.
