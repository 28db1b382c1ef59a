# UNL-31b: a pending will outlives a purge

- **State:** fixed
- **Test:** `TestPurgeRemovesAPendingWill` and `TestSurvivorThatHasMissedAPurgePassesOnNoPurgedWill` in `internal/broker/topic`; `TestPurgeOfAWillClosesItsConnectionAndKeepsItsSession` in `internal/gateway/mqtt`
- **Change:** From peer protocol 7, a purge cancels wills.

An independent model reviewer listed it with [UNL-31](bug-UNL-31-copies-outlive-a-purge.md). A will that was stored before a purge of its topic was published after it.

**Cause.** A will is a keyed record, and a purge visited none.

**Fix.** A purge ends the matching wills as a ban does, also in a survivor that has missed it.

**Wrong guess.** That had been rejected because a connected phone would silently be left without a will. But its gateway finds the hold missing at the second keepalive and closes the connection, and the next CONNECT stores a new will.
Keeping the wills of connected clients would leave the purged payload in the state files. Keeping a will without its payload would publish a message that no client has sent.

**Cost.** The clients with a matching will reconnect once, within about 4 s. One that is gone by then gets no will. A purge visits each keyed record of its shard, at most 50,000.
