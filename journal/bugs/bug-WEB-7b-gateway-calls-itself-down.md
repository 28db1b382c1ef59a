# WEB-7b: after a pause, a gateway's own page says that it is down

- **State:** open
- **Test:** `TestOverviewCallsNoGatewayDownThatHasAnswered` in `internal/node/admin`
- **Known issue:** For about 1 s after a gateway's pause, the dashboard says that it "is down without a shutdown", even on that gateway's own page.

Found by an independent model tester, with pauses of 1.6 to 3.6 s.

**Cause.** The status calls a gateway down while most brokers report its link as lost, and an overview keeps that text although the gateway has answered its sample. Dropping the problem would hide a gateway that is cut off from the brokers, so it needs another text.
