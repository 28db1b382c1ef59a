# LEA-1: a renewal dropped the intermediate CAs from a certificate file

- **State:** fixed
- **Test:** `TestRenewalKeepsTheIntermediateCA` in `internal/auth`
- **Change:** `credentials --renew` keeps the intermediates of a certificate file. The expiry warning says that the command is not for another CA's certificate.

An independent model tester found it by reading, and the test confirms it. With an operator's intermediate CA and its key in the set, the renewed `server-cert.pem` had only the new certificate, so clients that trust the root could not verify it.

**Fix.** A renewal keeps the file's CA certificates if one of them is the issuer. The peer certificate takes the same path. After a rotation to another CA, the old chain is dropped.
