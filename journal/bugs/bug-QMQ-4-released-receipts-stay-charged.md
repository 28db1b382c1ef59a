# QMQ-4: completed QoS 2 publishes stayed charged to a gateway

- **State:** fixed
- **Test:** `TestReleasedPublishesAreNoLongerCharged` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester, as a regression of the fix of [PER-6](bug-PER-6-uncharged-connection-state.md). After one burst each, 656 idle devices filled a gateway of 64 MiB.

**Cause.** Each empty slot of the table counted as a receipt, and the table never shrank.

**Fix.** A slot counts as a pointer, and a large empty table is freed. `released_receipts_fill_gateway.py` holds.
