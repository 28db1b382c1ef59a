# OPS9-6: after a start, an idle cluster reports a lack of capacity

- **State:** fixed
- **Test:** `TestRestartOfAllBrokersPacesNoRebalance` in `internal/catalog/control`

Found by an independent model tester, in the [pacing of repairs](../repair-pacing.md). No release had it. One of four hosts was stopped and repaired, and all four started after a `shutdown`.
`status` advised adding brokers for about 1 s, and the cluster was ready after 18.7 s instead of about 3.

**Causes.** The restarted brokers counted as a large loss, although a re-creation copies nothing. And a new leader took the time 0 of a queue that was never reported for a recent one.

**Fix.** The members of terminated shards do not count, and neither does that time (`TestNewLeaderFindsNoBrokerQueueingWithoutSuchAReport`).
