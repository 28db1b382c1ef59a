# YMQ-1: publishes that waited for a rate locked out connections with a will

- **State:** fixed
- **Test:** `TestWaitingPublishesDoNotLockOutAConnectWithAWill` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester. At one publish per second, only 1 to 3 of 15 such CONNECTs were accepted.

**Cause.** The lead of RES-1 used up the debt that a will may have.

**Fix.** For 4 s after a waiting publish of its subject on that gateway, a will may have one more second of debt.

**Scripts.** `rate_debt_blocks_will.py` and its control hold.

The fix of [YMQ-5](bug-YMQ-5-backlog-on-another-gateway-blocks-wills.md) covers a backlog on another gateway.
