# ZGR-2: refused SDK connections starved their subject's new connections

- **State:** fixed
- **Test:** `TestRefusedConnectionsDoNotStarveANewOne` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester, as a regression of the fix of [YMQ-7](bug-YMQ-7-waiting-connections-starve-the-sdk.md): 0 of 60 HTTP requests passed.

**Cause.** Refused connections gained a lead, which kept the debt above 0. A new connection had none.

**Fix.** That fix was undone. `refused_connections_starve_http.py` holds.
