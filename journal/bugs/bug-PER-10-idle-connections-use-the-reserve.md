# PER-10: idle connections used all reserved descriptors under a low file limit

- **State:** fixed
- **Test:** `TestSilentConnectionsFitALowFileLimit` in `internal/driver/eventloop`
- **Change:** Under a file limit below 4,096, the peer and admin ports keep fewer idle connections, so that they still work at the connection limit.

Found by an independent model tester. With a file limit of 1,024, `/readyz` timed out and peer connections were refused, as on 8b2de0e.

**Cause.** Each port kept 256 idle connections, and only 256 descriptors were reserved.

**Fix.** Each keeps at most a quarter of the reserve.

**Scripts.** `connection_limit_check.py` holds.
