# WEB-7b: after a pause, a gateway's own page says that it is down

- **State:** fixed
- **Test:** `TestOverviewCallsNoGatewayDownThatHasAnswered` in `internal/node/admin`

Found by an independent model tester, with pauses of 1.6 to 3.6 s.

**Cause.** The status calls a gateway down while most brokers report its link as lost, and an overview kept that text although the gateway had answered its sample.

**Fix.** The overview then reads the status again. If the gateway is still listed as down, the page shows it as `partitioned` and says that it runs without links. Dropping the problem would hide a gateway that is cut off from the brokers.
