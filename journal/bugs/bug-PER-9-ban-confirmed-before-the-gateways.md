# PER-9: after the catalog's leader hung, a confirmed ban took 2 to 3 s to reach the gateways

- **State:** fixed
- **Test:** `TestNewLeaderWaitsForTheGatewaysBeforeItConfirmsABan` in `internal/catalog`
- **Change:** In the first 5.5 s of a new leader of the catalog, `ban` and `unban` wait for the gateways that have yet to reach it.

Found by an independent model tester. A gateway has no port for a new leader's announcement, and keeps its old session until that times out.

The new leader commits the ban at once, and now delays its confirmation. `ban_check.py` with `FAULT=stop-leader` exits with 0.
