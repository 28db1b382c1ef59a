# CLI-11: an answered SUBSCRIBE stayed charged, so idle clients were evicted

- **State:** fixed
- **Test:** `TestAnsweredSubscribeIsNotChargedAsABuffer` in `internal/gateway/mqtt`
- **Change:** A full gateway refuses new MQTT subscriptions instead of closing idle connections.

Found by an independent model tester at 8b2de0e.

**Cause.** The request queue ended without an update of the connection's charge, which then passed for a stalled buffer. **Fix.** Each batch updates it.

`answered_subscribe_evicts_client.py` and its control exit with 0.
