# CLI7-3b: a throttled connection closes up to 10 s after its token's expiry

- **State:** open
- **Test:** `TestThrottledConnectionWithoutARefreshClosesAtItsExpiry` in `internal/gateway/mqtt`
- **Known issue:** If MQTT publishes wait for a rate limit when their token expires, the connection closes up to 10 s after `exp`. Meanwhile it gets no deliveries, and only publishes that arrived before `exp` are stored. A ban closes it at once.

What remains of [CLI7-3](bug-CLI7-3-throttled-client-outlives-its-token.md). A close at `exp` would lose the waiting QoS 0 publishes, which had a valid token, as in [PER-3b](bug-PER-3b-refresh-behind-throttled-publishes.md). A fix would store them after the close, and was not attempted.
