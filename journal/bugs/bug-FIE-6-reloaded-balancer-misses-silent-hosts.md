# FIE-6: after a reload of HAProxy, a silent host's connections stay open

- **State:** fixed
- **Test:** `TestReloadedBalancerClosesTheConnectionsOfASilentHost` in `internal/node/supervisor`

Found by an independent model tester, with a host under SIGSTOP: 0 of 3 connections were closed after 10 s, against 3 after 0.6 s without the reload. Now all 3 close after 0.5 to 0.6 s, in three runs.

**Cause.** The previous process keeps its connections, and a stopping HAProxy runs no checks.

**Fix.** It still runs Lua tasks. So `deploy/haproxy/hivelane.lua` asks the checker in a stopping process, for each host that has connections there, and closes them at "down".

**Rejected.** `hard-stop-after` would close every phone after each reload. Changes through the admin socket need no reload, but every setting of `default-server` would have to be repeated in each `add server`.

**Cost.** A third file, and an HAProxy with Lua, as Debian's is. If the checker does not run either, a previous process has no check of its own to fall back on.
