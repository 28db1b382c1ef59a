# SES-10: after an outage, a reconnect published the will that a DISCONNECT had discarded

- **State:** fixed
- **Test:** `TestDisconnectInAnOutageOfBothShardsIsSavedBeforeAReconnect` in `internal/gateway/mqtt`
- **Change:** A gateway repeats the save of a DISCONNECT until the session's shard answers, while the will is not cancelled yet. It works before `finalize`. The closed connection keeps its memory meanwhile, and a drain waits for it.

Found by an independent model tester. After three of five brokers had paused for 8 s, up to 6 of 200 clients had a will.

**Cause.** The save of [REC-8](bug-REC-8-reconnect-publishes-discarded-will.md) was tried once. If the session's shard returned before the will's, the next connection read that the will was due, and raced with the cancellation.

**Fix.** `saveDisconnect` repeats it. The next connection waits 250 ms for its predecessor, so a gateway that is still cut off by then counts as dead.

**Scripts.** `will_after_disconnect_in_short_outage.py` and its control hold.
