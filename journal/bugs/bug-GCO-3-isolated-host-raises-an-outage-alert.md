# GCO-3: a host that was cut off raised `HivelaneShardsUnavailable`

- **State:** fixed
- **Test:** "the view of a broker without the catalog counts only once no broker has it" in `deploy/monitoring/alerts_test.yml`
- **Change:** The alerts on shards and critical problems ignore a broker that lacks the catalog while others have it. Install the new `alerts.yml`.

Found by an independent model tester. The fix of [FOP-3](bug-FOP-3-no-health-metrics-without-a-voter.md) had extended it to non-voters of clusters with over 16 brokers.

**Cause.** An isolated broker reports all shards as unavailable, and the alerts took the maximum over all brokers. That also suppressed `HivelaneGatewayCutOff`.

**Fix.** The broker cannot tell its isolation from the failure of all others, but Prometheus can, so the rules decide. The metric is unchanged, and `isolated_host_reports_outage.py`, which reads only that, was not run again.
