# QFX-1: `credentials --renew` skipped a certificate that it had issued itself

- **State:** fixed
- **Test:** `TestRenewalReplacesItsOwnCertificatesUnderTheOperatorsCAs` in `internal/auth`
- **Change:** None: no release had this bug.

A regression of [PER-13](bug-PER-13-renewal-overwrites-a-foreign-certificate.md), found by an independent model tester with a set whose CA was the operator's own.

**Cause.** Only the issuer's name decided whether a certificate was foreign.

**Fix.** A certificate that the set's CA has signed is its own. One of another generated CA is still renewed, since the replacement of a CA needs that.
