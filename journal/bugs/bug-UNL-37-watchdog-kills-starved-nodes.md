# UNL-37: the watchdog takes a starved node for a hung one

- **State:** open
- **Test:** `TestStarvedGatewayIsNeitherResetNorKilled` in `internal/node/supervisor`
- **Known issue:** If a gateway that lacks CPU time needs 1.4 s for one iteration, its supervisor resets its clients and kills it, which adds their handshakes to its siblings' load. Fleets killed 36 to 204 nodes that way around a zone's restart.

From the project's earlier records ([catalog-overload.md](../catalog-overload.md)). An independent model reviewer read the cause in the code. The fleets' kills were not traced.

**Cause.** The watchdog resets the clients of a node after 0.6 s without an iteration, or after 1.4 s if it uses CPU time, and then also kills a gateway (`node/supervisor/watchdog.go`). It does not ask whether the loop's thread is runnable.

**The test** runs the watchdog's rules on the CPU time of a starved node. It has no processes.

**Proposed fix,** not tried. Wait 30 s for a runnable node, as for a broker. An endless loop would then hold its clients for longer.
