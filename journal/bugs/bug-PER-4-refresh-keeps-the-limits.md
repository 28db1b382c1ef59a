# PER-4: a refresh to a token without limits keeps the previous limits

- **State:** fixed
- **Test:** `TestRefreshToATokenWithoutLimitsEndsThem` in `internal/gateway`
- **Change:** A connection that refreshes to a token without limits is no longer slowed by its subject's rates or counted among its connections.

Found by an independent model tester with `pub --token-file`.

**Cause.** The connection stayed in its subject's quota. It now leaves it.
