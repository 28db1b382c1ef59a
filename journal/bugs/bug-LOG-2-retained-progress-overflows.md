# LOG-2: a reconnect repeated thousands of completed retained deliveries

- **State:** fixed
- **Test:** `TestResumedWildcardRepeatsNoRetainedMessageWithALongName`, `TestManyResumedWildcardsRepeatNoRetainedMessage` in `internal/gateway/mqtt`
- **Change:** A resumed wildcard repeats no acknowledged retained message, however fast its client or large the set. The gateway keeps the names of the unacknowledged ones, which count toward the connection's memory.

Found by an independent model tester. A QoS 2 session reconnected after 15,000 of 20,000 retained messages, and got over 10,000 again.

**Cause.** The names of all deliveries since the last save shared the 256 KiB of [CLI-8](bug-CLI-8-retained-scan-restarts.md) with the saved ones, and after one overflow the connection recorded no more.

**Fix.** Those names are now trimmed as the client acknowledges them, so the limits on deliveries bound them. A shard whose pages have ended is saved as one byte instead of a name. The limit counts the encoded bytes, since 16 wildcards exceeded it with their estimated memory.

[LOG-2b](bug-LOG-2b-progress-of-a-full-session.md) covers the names of the shards with further pages.

**Scripts.** `log2_retained_progress_overflows.py` and its control hold.
