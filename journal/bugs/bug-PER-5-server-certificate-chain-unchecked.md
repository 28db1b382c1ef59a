# PER-5: only the end date of the server certificate's leaf was checked

- **State:** fixed
- **Test:** `TestServerCertificateIsCheckedWithItsIntermediate` in `internal/auth`
- **Change:** The warnings before a certificate's expiry cover the intermediates of `server-cert.pem`. A valid certificate is replaced only by one that is valid too, as is its issuer.

Found by an independent model tester. An intermediate expired without a warning, and a replacement that no client accepts was loaded. Every new client then failed.

The node now follows the issuers' names through the file. An expired certificate beyond the leaf's issuer only warns, since it can be a cross-signed root that clients ignore.

The three modes of `certificate_checks.py` and their controls exit with 0.
