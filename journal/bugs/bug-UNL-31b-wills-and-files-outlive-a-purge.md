# UNL-31b: a pending will and the bytes in message files outlive a purge

- **State:** open
- **Test:** `TestPurgeRemovesAPendingWill` in `internal/broker/topic`
- **Known issue:** `purge` leaves the pending wills of the matching topics, which are published later. A ban of their subject cancels them. Message files can keep a purged message's bytes for up to a window, but never serve it.

What remains of [UNL-31](bug-UNL-31-copies-outlive-a-purge.md). The test runs the will.

**Wills.** A shard cannot tell a purge that erases a client's data from one that frees memory. Cancelling the will would make the second kind lose the notice that a connected phone has gone offline,
without telling that phone or its subscribers. That loss is worse, so a will counts as a later publish. Only an option of `purge` could serve both.

**Files.** They are immutable and mix all shards. Left to try: rewrite each file that has a purged message, which can be a whole window of messages for each purge.
