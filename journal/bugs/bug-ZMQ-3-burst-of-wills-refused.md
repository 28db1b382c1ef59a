# ZMQ-3: simultaneous CONNECTs with a will were closed beside a backlog

- **State:** fixed
- **Test:** `TestBurstOfConnectsWithAWillIsAdmittedBesideABacklog` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester, as a regression of the fix of [YMQ-5](bug-YMQ-5-backlog-on-another-gateway-blocks-wills.md): up to 3 of 10 were closed.

**Cause.** That fix dropped the further debt of YMQ-1, and let a CONNECT wait only three times.

**Fix.** The debt is back, and a backoff replaces the count. `will_burst_is_refused.py` holds.
