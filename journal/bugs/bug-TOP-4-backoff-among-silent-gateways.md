# TOP-4: the SDK backs off among silent gateways that it does not need

- **State:** open
- **Test:** `TestClientsOfSeparateTiersPassASilentZone` in `internal/testing/sim`
- **Known issue:** If SDK clients list a few ingress hosts among many egress hosts and a zone falls silent, 6 to 14% of them wait for over 2 s, and up to 22 s.

Found by an independent model tester, on real processes. 200 clients listed 3 ingress and 45 egress hosts, in 4 of 4 runs. With both roles on all hosts, at most one client exceeded 2 s.

**Cause.** Each dial without an answer doubles the wait before the next (`sdk/clientcore/servers.go`), and a client that needs one of two hosts walks through the whole list. A known wrong role changes no order (`selector.go`).

**Proposed fix.** Reset the backoff at any server's answer, and dial the servers that are known to have the role first.

The test pauses for 3.7 to 4.9 s, and for 1.3 s without the doubling.
