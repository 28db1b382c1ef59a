# GRP7-6: failed messages expired while their retry waited behind other calls

- **State:** fixed
- **Test:** `TestExpiringRetryIsRecalledFromItsWorker` in `internal/gateway/group`

An independent model tester let two serial batch members fail every call of 3 s, for 3,000 topics and a window of 40 s. 34 to 87 messages expired without a dead letter.

**Cause.** A retry that had been sent was never given up, although it could wait in the worker behind four other calls.

**Fix.** When such a retry is due, its strand recalls it. A call that has started still finishes, and its success counts. All 3,000 became dead letters in three runs.

MQTT cannot take back a delivery; [GRP7-6e](bug-GRP7-6e-failed-messages-outlast-their-gateway.md) has that case.
