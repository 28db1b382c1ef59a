# ZCO-4: a node did not start with an expired cross-signed copy of its issuer

- **State:** fixed
- **Test:** `TestServerCertificateWithAnUnneededIssuerIsLoaded` in `internal/auth`
- **Change:** None: no release had this bug.

Found by an independent model tester, against the fix of [PER-5](bug-PER-5-server-certificate-chain-unchecked.md). Clients that trust the issuer itself ignore such a copy.

A starting node now refuses only an expired leaf. A replacement is refused only if the current chain is valid where the new one is not. `cross_signed_issuer.py` and its control exit with 0.
