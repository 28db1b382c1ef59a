# CLI7-3: a throttled connection outlived its token, and got no deliveries

- **State:** fixed
- **Test:** `TestBacklogAtAnExpiryIsLimitedUnlessItHasARefresh` in `internal/gateway/mqtt`

An independent model tester let a token expire while publishes waited for its rate limit. The connection stayed open for as long as they took, and got no deliveries for 25 s although a valid token waited behind them.

**Cause.** The fix of [PER-3b](bug-PER-3b-refresh-behind-throttled-publishes.md) had no time limit, and did not look at that token.

**Fix.** The one search at the expiry also finds the last refresh, which is verified but not applied. While it is valid, the connection stays open, and gets deliveries if it permits all subscriptions. Without a valid token, the connection closes after 10 s.

**Cost.** Unanswered publishes that wait for longer are dropped. The connection still outlives `exp` by those 10 s, so that a short queue is not lost ([CLI7-3b](bug-CLI7-3b-close-follows-the-expiry-late.md)).
