# WEB-6b: `status` advises `recover` while the brokers start after a shutdown

- **State:** fixed
- **Test:** `TestStatusAdvisesNoRecoveryJustAfterAPlannedStart` in `internal/catalog/control`

Found by an independent model tester, for about 2 s on the dashboard. A recovery would have given up the saved copies of the brokers that were not back yet.

**Cause.** The text for unavailable shards was the same whether their brokers had crashed, or had saved everything and were about to start.

**Fix.** A broker's record keeps its phase of the shutdown until its next process registers. For such a broker, the advice is to start it, however long it has been away. The runbook still leads to `recover` for one whose disk is gone.
