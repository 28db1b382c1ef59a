# FIE-8: HTTP reads refused preconditions, and a key hid another expiry

- **State:** fixed
- **Test:** `TestKeyCoversTheExpiryUnlessItPrecedesTheUpgrade` in `internal/gateway/httppublish`

An independent model tester got 400 for a read with its own `ETag` in `If-None-Match`, 405 for `HEAD`, and 200 for an `Idempotency-Key` that was repeated with another expiry.

**Cause.** Reads used the rule of a publish's conditions, and the fingerprint omitted all headers.

**Fix.** `/retained/` evaluates `If-Match` and `If-None-Match` and serves `HEAD` (`TestReadEvaluatesPreconditions`). From version 7 on, the fingerprint has the expiry.
A retry can follow the finalize, or reach a gateway that does not know of it yet. So a key that conflicts is tried again with the other version's fingerprint, and gets 422 only if both conflict.

**Cost.** A 422 takes two log entries.
