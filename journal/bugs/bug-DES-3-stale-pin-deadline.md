# DES-3: replicas diverged without any expiring retained message

- **State:** fixed
- **Test:** `TestRestoredReplicasApplyIdentically` in `internal/broker/topic`
- **Change:** See CORE-1.

Found by an independent model tester.

It has the cause of [CORE-1](bug-CORE-1-will-divergence.md). A renewed filter pin, or a `RecordGetOrStart` that removes a record, leaves a stale deadline too. The fix is in the expiry of records, so it covers
every source. The test draws both commands.
