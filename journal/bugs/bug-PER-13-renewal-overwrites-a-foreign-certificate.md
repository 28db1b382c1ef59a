# PER-13: `credentials --renew` overwrote a certificate and key from another CA

- **State:** fixed
- **Test:** `TestRenewalKeepsAServerCertificateOfAnotherCA` in `internal/auth`
- **Change:** `credentials --renew` keeps a server or peer certificate from another CA, and says so.

Found by an independent model tester. The command did not check the issuer, so every client that trusted only the operator's CA failed.

`certificate_checks.py` with `MODE=renew` exits with 0.
