# FOP-2: after a restart, `HivelaneRedundancyLost` took three minutes instead of one

- **State:** fixed
- **Test:** "neither a finished copy nor that of the dead broker delays the alert" in `deploy/monitoring/alerts_test.yml`
- **Change:** `HivelaneRedundancyLost` fires after one minute without a repair. Install the new `alerts.yml`.

Found by an independent model tester. A host restarted, another died 2 s later, and the alert came after 175 s.

**Cause.** Any backfill of the last two minutes suppressed the condition, and its one minute began only then.

**Fix.** Only a backfill between the last two scrapes of a running broker suppresses it. `redundancy_alert_after_restart.py` now gets the alert after 76 s.
