# STR-8: a subject's rate debt did not reach its third gateway

- **State:** fixed
- **Test:** `TestDebtReachesEveryLaterGateway` in `internal/peer/quota`
- **Change:** A subject's rate debt follows it to every gateway.

Found by an independent model tester at 8b2de0e.

**Cause.** The ledger forwarded new usage to its current members, and kept no balance for later ones.

**Fix.** It keeps the buckets, and its first update to a gateway has the whole debt. The frame is unchanged: an old ledger sends 0 there, and an old gateway adds what it gets.
After the coordinator's failure, the gateways that have a debt keep it, but the new ledger starts without the part that they had reported.

`reconnect_clears_rate_debt.py` and its control exit with 0. The test failed for the third and fourth gateway before.
