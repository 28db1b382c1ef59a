# PER-3b: a token refresh waited behind throttled publishes

- **State:** fixed
- **Test:** `TestTokenRefreshBehindThrottledPublishesPrecedesTheExpiry`, `TestWaitingRefreshesApplyInTurnAndAreAnsweredInOrder`, `TestWaitingRefreshKeepsNoForbiddenState` in `internal/gateway/mqtt`
- **Change:** An MQTT token refresh behind up to 1 MiB of waiting publishes takes effect 0.5 s before the previous token expires. The new token then applies to those publishes too.

The rest of [PER-3](bug-PER-3-refresh-waits-for-the-rate.md), reproduced in the simulator and on processes. The connection closed with 0x87, its will was published, and 294 of 600 messages at QoS 0 arrived.

**Cause.** Packets take effect in order, since the new token may forbid the earlier publishes.

**Fix** (`token_refresh.go`). In a token's last 0.5 s, a connection whose publishes wait is searched for a refresh. The expiry would drop the earlier publishes anyway. The refresh is answered in its order, and the expiry itself is never delayed.
All 600 messages now arrive. The search has the limits of [PER-2b](bug-PER-2b-ping-behind-a-large-backlog.md).
