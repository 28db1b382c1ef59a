# PER-3b: a token refresh waits behind throttled publishes

- **State:** fixed
- **Test:** `TestTokenRefreshBehindThrottledPublishesPrecedesTheExpiry` in `internal/gateway/mqtt`
- **Change:** Up to 1 MiB that arrived before a token's expiry is stored after it.

An MQTT token refresh behind publishes that waited for a rate limit waited too. If the previous token expired meanwhile, the connection closed with 0x87, its waiting QoS 0 publishes were lost, and its will was published.

The rest of [PER-3](bug-PER-3-refresh-waits-for-the-rate.md), reproduced in the simulator and on processes. Packets take effect in order, since the new token may forbid the earlier publishes.

## Failed attempts

A search of the backlog in the token's last 0.5 s applied the refresh early. On processes, 600 of 600 messages then arrived, against 294. It was undone, since a narrower token refused publishes that would have
passed in time ([GIN-3](bug-GIN-3-early-refresh-refuses-a-backlog.md)), and the searches stalled the gateway ([GIN-1](bug-GIN-1-backlog-searches-stall-a-gateway.md)).

## Fix

A packet is judged by the token that was valid at its arrival (`token_expiry.go`). At the expiry, a connection with waiting packets stops its deliveries and notes how many bytes have arrived.
It handles those in order, and then closes unless they held a refresh. Nothing is searched and no token applies early, so neither failure above can return. A ban or a removed key still closes at once.
