# UNL-31c: the bytes in message files outlive a purge

- **State:** open
- **Test:** `TestPurgeRemovesAPayloadFromTheMessageFiles` in `internal/testing/sim`
- **Known issue:** Message files, as with `--save all`, can keep a purged message's bytes for up to a window. They never serve it.

What remains of [UNL-31](bug-UNL-31-copies-outlive-a-purge.md). No client gets a wrong answer from it, since a load applies the purge before it serves a message.

**Cause.** The files are immutable and mix all shards.

**Not attempted.** A fix would write each purged shard's window again, and then the other shards' ranges in the same files. That is every message of the broker for each purge, at a time when its memory is usually full.
A disk that falls behind saves new messages later, and a power cut then loses more of them.
