# WEB-6b: `status` advises `recover` while the brokers start after a shutdown

- **State:** open
- **Test:** `TestStatusAdvisesNoRecoveryJustAfterAPlannedStart` in `internal/catalog/control`
- **Known issue:** While the brokers start after a clean shutdown, `status` and the dashboard offer `hivelane recover` for those that are not back yet, which would give up their saved copies.

Found by an independent model tester, for about 2 s on the dashboard.

**Cause.** The text for unavailable shards is the same whether their brokers have crashed, or have saved everything and are about to start.
