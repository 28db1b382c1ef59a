# YMQ-5: a backlog on another gateway locked out connections with a will

- **State:** fixed
- **Test:** `TestBacklogOnAnotherGatewayDoesNotLockOutAConnectWithAWill` in `internal/gateway/mqtt`, `TestJoiningGatewayIsNotChargedTwiceForItsOwnPublish` in `internal/peer/quota`
- **Change:** An MQTT CONNECT with a will waits up to 5 s for its token's rate, ahead of the subject's publishes on any gateway.

The rest of [YMQ-1](bug-YMQ-1-waiting-publishes-block-wills.md), found by an independent model tester: 1 of 15 such CONNECTs was admitted, and 2 on 8b2de0e.

**Cause.** At one publish per second, the debt is within a will's limit only for a moment before each publish. Also, a gateway's first report was its whole debt, which could
include what the joining gateway had just reported. That gateway then stayed one publish behind for as long as the backlog lasted.

**Fix.** The CONNECT waits for that moment. The first report is bounded before the other gateway's usage is taken.

**Scripts.** `rate_debt_blocks_will.py` has 15 of 15 with the backlog on the same gateway, on the other one, and on both.
