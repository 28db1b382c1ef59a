# OPE-8: a host with an invalid credential file was safe to stop, and could not start again

- **State:** fixed
- **Test:** `TestInvalidFileIsReportedUntilItIsRepaired` in `internal/auth`, and `TestNodeThatCouldNotStartAgainIsNotSafeToStop` in `internal/catalog`

An independent model tester noted it for `token-keys.pem` and `server-key.pem`. It also showed for `admin-token`.

**Cause.** A failed reload was only logged, and the token files were read only on use.

**Fix.** Each node checks all of its credential files for its report. An invalid one is a `credentials` warning in `status`. `safe-to-stop` refuses such a node, and one with an expired certificate.
SIGTERM still ends it, since the stop itself loses nothing.

**Cost.** A node reads its eight credential files once a second.
