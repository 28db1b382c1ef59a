# ADO-3: an orphaned will marked a connected phone as offline

- **State:** fixed
- **Test:** `TestWillThatItsSessionDoesNotNameMarksNoConnectedClient` in `internal/gateway/mqtt`

An independent model tester cut the power just after 200 phones had reconnected. 45 s after the start, about 20 connected phones were marked as offline.

**Cause.** Only the session's record referred to a will, and the two shards came back from different moments.

**Fix.** The creation of a will returns the earlier wills of its session on that shard, and the handshake settles them; see [presence](../mqtt-presence.md). It takes effect at `finalize`.

**Cost.** None in round trips. An orphan is not found if the next connection has no will on the same shard.
