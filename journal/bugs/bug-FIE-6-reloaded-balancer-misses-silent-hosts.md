# FIE-6: after a reload of HAProxy, a silent host's connections stay open

- **State:** open
- **Test:** `TestReloadedBalancerClosesTheConnectionsOfASilentHost` in `internal/node/supervisor`
- **Known issue:** After `systemctl reload haproxy`, as for a new host, the balancer no longer closes the earlier connections to a silent host. Those phones wait for their keepalive.

Found by an independent model tester, with a host under SIGSTOP: 0 of 3 connections were closed after 10 s, against 3 after 0.6 s without the reload.

**Cause.** The previous process keeps its connections, and a stopping HAProxy runs no checks.

**Options, none built.** `hard-stop-after` would close every phone after each reload. Changes through the admin socket need no reload, but every setting of `default-server` would have to be repeated in each `add server`.
