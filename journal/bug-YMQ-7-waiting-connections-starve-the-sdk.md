# YMQ-7: a subject's throttled MQTT connections starved its SDK publishes

- **State:** fixed
- **Test:** `TestWaitingConnectionsDoNotStarveTheSubjectsNativePublishes` in `internal/gateway/mqtt`
- **Change:** An SDK or HTTP connection gets a share of its subject's rate while MQTT connections wait for it.

Named as a lead by an independent model tester: 0 and 2 of 60 SDK publishes were acknowledged, as on 8b2de0e.

**Cause.** A waiting connection may add a debt that grows with its wait. A refused one could add none, so it never had a turn.

**Fix.** Its wait counts from its first refusal.

**Scripts.** `rate_debt_refuses_sdk.py` now has 10 and 13 of 60 beside 20 MQTT connections, and `rate_bound_check.py` holds.
