# UNL-55: latest-only locations on 60 topics of a slow link are 2.6 s old

- **State:** documented, and no fault of the server: the link cannot carry more.
- **Test:** `TestSharedSubscriptionKeepsItsBacklog` in `internal/gateway/group`, for K15. [latest-only.md](../latest-only.md#sixty-topics-on-one-slow-link) has the run of the slow link.
- **Behavior:** With latest-only locations on 60 topics of one slow link, a delivered location is up to 2.6 s old.

From the project's earlier records ([release-figures.md](../release-figures.md)).
That link carries 28.6 locations per second, so no order of sending refreshes each of 60 topics in under 2.1 s. Two other orders were tried, and made the oldest location older.

The other parts of this finding are the intended deviations from MQTT in [K15](bug-K15-shared-subscription-outlives-sessions.md) and [K16](bug-K16-repeated-deliveries.md), which have tests.
