# PER-3b: a token refresh waits behind throttled publishes

- **State:** open
- **Test:** `TestTokenRefreshBehindThrottledPublishesPrecedesTheExpiry` in `internal/gateway/mqtt`
- **Known issue:** An MQTT token refresh behind publishes that wait for a rate limit waits too. If the previous token expires meanwhile, the connection closes with 0x87 and its will is published. Refresh before a long upload.

The rest of [PER-3](bug-PER-3-refresh-waits-for-the-rate.md), reproduced in the simulator. Packets take effect in order, since the new token may forbid the earlier publishes.

**Not tried.** The search of [PER-2](bug-PER-2-rate-blocks-pings.md) could apply such a refresh when the previous token expires.
