# TOP-4: the SDK backs off among silent gateways that it does not need

- **State:** fixed
- **Test:** `TestClientsOfSeparateTiersPassASilentZone` in `internal/testing/sim`, and `TestServerThatLacksTheRoleIsDialedLast`, `TestPhoneBacksOffOnlyOnceItKnowsTheRolesOfAllServers` in `internal/sdk/clientcore`

Found by an independent model tester, on real processes. 200 clients listed 3 ingress and 45 egress hosts. After a zone fell silent, 6 to 14% of them waited for over 2 s, and up to 22 s, in 4 of 4 runs.

**Cause.** Each dial without an answer doubled the wait before the next (`sdk/clientcore/servers.go`), and a client that needs one of two hosts walks through the whole list. A known wrong role changed no order (`selector.go`).
For a phone, each wrong role also counted toward its backoff after rejections.

**Fix.** A server's first welcome with the wrong role resets the backoff. Servers that are known to lack the role come last. With a short keepalive, the first eight dials that no server has accepted double nothing, since they cost no handshake.
The test's pause was 3.7 to 4.9 s, and is 1.2 to 1.35 s in 20 seeds. On real processes, with all 51 hosts on three shared cores, the longest waits of three runs were 1.3, 1.9 and 2.2 s. One of their 600 clients exceeded 2 s.

**Not taken.** Dialing the servers that are known to have the role first would prefer the gateway that has just failed, or has asked the client to move.

**Cost.** A service whose network drops everything sends up to eight more SYNs before it backs off. The fix needs the new SDK.
