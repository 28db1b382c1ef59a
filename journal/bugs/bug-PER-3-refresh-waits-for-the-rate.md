# PER-3: an MQTT token refresh waited for the publish rate

- **State:** fixed
- **Test:** `TestTokenRefreshDoesNotWaitForTheRate` in `internal/gateway/mqtt`
- **Change:** A publish to `$hivelane/token` or `$hivelane/retry` no longer waits for a rate limit, unless it follows a publish that does.

Found by an independent model tester. After one large payload, the old token expired before the refresh was read, and the will was published, as on 8b2de0e.

**Cause.** The wait preceded the test for those topics, which are not charged to the rate.

**Fix.** It follows that test. [PER-3b](bug-PER-3b-refresh-behind-throttled-publishes.md) is what remains.

**Scripts.** `refresh_waits_for_rate.py` holds.
