# K8: a catalog election during a safe stop admits a second host

- **State:** fixed
- **Test:** `TestOnlyOneOfTwoConcurrentStopsIsAdmitted` in `internal/catalog`
- **Change:** A catalog election does not end a host's admission to stop. This needs no `finalize`.

The project's earlier records named it as a possibility. [OPS-1](bug-OPS-1-stop-admits-second-host.md) is its reproduction, and has the cause and the fix.
