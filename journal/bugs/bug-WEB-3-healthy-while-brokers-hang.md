# WEB-3: the dashboard said "Healthy" while two brokers hung

- **State:** fixed
- **Test:** `TestOverviewIsNotHealthyWhileBrokersDoNotAnswer` in `internal/node/admin`

Found by an independent model tester, who stopped the catalog's leader and another broker. For 4.5 to over 7 s the page was healthy, while 301 publishes/s were refused.

**Cause.** An overview uses the previous status while the leader hangs, and its health ignored the nodes that had not answered its own sample.

**Fix.** A broker with replicas that does not answer makes a healthy overview degraded, with a problem that names it and says that the counts of shards are behind.

**Cost.** A broker that only the serving node cannot reach has the same effect there.
