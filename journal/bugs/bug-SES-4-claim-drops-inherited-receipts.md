# SES-4: the first CONNECT after a re-creation deleted the inherited QoS 2 receipts

- **State:** fixed
- **Test:** `TestInheritedReceiptOutlastsABrokenConnection` in `internal/gateway/mqtt`
- **Change:** None beyond K14b: no release kept those receipts.

Found by an independent model tester. The client's first reconnect broke before its repetition, and the second stored the publish again.

**Cause.** [K14b](bug-K14b-qos2-with-an-inherited-session.md) marked those receipts as orphaned, and a confirmed session saves no orphaned receipt.

**Fix.** Session format 5 has one more byte per receipt for that state. Such a receipt stays until its packet identifier is used, or a connection publishes after 15 minutes.

**Scripts.** `inherited_receipt_dropped.py` and its control hold.
