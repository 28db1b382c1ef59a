# PER-3b: a token refresh waits behind throttled publishes

- **State:** open
- **Test:** `TestTokenRefreshBehindThrottledPublishesPrecedesTheExpiry` in `internal/gateway/mqtt`
- **Known issue:** An MQTT token refresh behind publishes that wait for a rate limit waits too. If the previous token expires meanwhile, the connection closes with 0x87, its waiting QoS 0 publishes are lost, and its will is published. Refresh before a long upload.

The rest of [PER-3](bug-PER-3-refresh-waits-for-the-rate.md), reproduced in the simulator and on processes. Packets take effect in order, since the new token may forbid the earlier publishes.

## Failed attempts

A search of the backlog in the token's last 0.5 s applied the refresh early. On processes, 600 of 600 messages then arrived, against 294. It was undone, since a narrower token refused publishes that would have
passed in time ([GIN-3](bug-GIN-3-early-refresh-refuses-a-backlog.md)), and the searches stalled the gateway ([GIN-1](bug-GIN-1-backlog-searches-stall-a-gateway.md)).

There was no time to try verifying the token early and adopting it only at the expiry.
