# FIE-5: a new server CA took every host out of the balancer

- **State:** fixed
- **Test:** `TestBalancerKeepsItsHostsAfterTheServerCAIsReplaced` in `internal/node/supervisor`

Two independent model testers (also as ADO-4) followed the manual's rotation behind `deploy/haproxy`. Within 31 s, all phones were closed and none was accepted.

**Cause.** Both HAProxy processes verified the hosts against a file that they read only at their start, and the checker took a failed verification for silence.

**Fix.** The checks use TLS without verification, so the balancer needs no CA. They carry no secret, and the phones verify the hosts themselves.

**Cost.** A host with a wrong certificate stays in the balancer, and its phones fail their handshakes there. Whoever can answer at a host's address can keep it in service.
