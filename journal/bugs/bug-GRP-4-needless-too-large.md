# GRP-4: one retry made a large message a dead letter

- **State:** fixed
- **Test:** `TestRetryOfALargeMessageMakesNoDeadLetterWhileAMemberAcceptsItsSize` in `internal/gateway/group`
- **Change:** A message is a `too_large` dead letter only if all members in turn refuse its size.

Found by an independent model tester at 8b2de0e.

**Cause.** `sizeRefusalCount` outlived the offer, so the first member counted its own refusal again when the shard returned.

**Fix.** The count restarts when a member accepts the message, and when the assigned member has the shard back. The second rule covers a borrower that crashes, leaves or misses the offer.

`too_large_after_one_retry.py` and its control exit with 0.
