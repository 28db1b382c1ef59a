# RST-6: `credentials --renew` failed after the documented replacement of the peer CA

- **State:** fixed
- **Test:** `TestRenewalSelectsTheCAOfItsKey` in `internal/auth`
- **Change:** `credentials --renew` works after, and during, a replacement of the peer CA. If you replaced it before, copy the new `issuer/peer-ca-key.pem` too.

Found by an independent model tester at 8b2de0e.

**Cause.** The documented steps omitted the CA's key, and the renewal paired that key with the first certificate of a file that has two during the replacement.

**Fix.** The step names the key, the renewal selects the certificate that matches it, and the error says what to copy.

`renewal_after_peer_ca_rotation.py`, with the added step as its report asks, and its control exit with 0. The test fails with the old selection.
