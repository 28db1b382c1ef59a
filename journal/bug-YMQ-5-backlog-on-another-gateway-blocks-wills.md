# YMQ-5: a backlog on another gateway locks out connections with a will

- **State:** open
- **Test:** `TestBacklogOnAnotherGatewayDoesNotLockOutAConnectWithAWill` in `internal/gateway/mqtt`
- **Known issue:** With a token's rate of one publish per second, most MQTT CONNECTs with a will are closed while their subject has waiting publishes on another gateway.

The rest of [YMQ-1](bug-YMQ-1-waiting-publishes-block-wills.md), found by an independent model tester: 1 of 15 such CONNECTs was admitted, and 2 on 8b2de0e.

**Probable cause.** Only the backlog's gateway grants a will the further second of debt. No fix was tried.
