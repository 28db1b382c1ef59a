# UNL-37: the watchdog takes a starved node for a hung one

- **State:** fixed
- **Test:** `TestStarvedGatewayIsNeitherResetNorKilled` in `internal/node/supervisor`

From the project's earlier records ([catalog-overload.md](../catalog-overload.md)). An independent model reviewer read the cause in the code. The fleets' kills were not traced.

**Cause.** The watchdog resets the clients of a node after 0.6 s without an iteration, or after 1.4 s if it uses CPU time, and then also kills a gateway (`node/supervisor/watchdog.go`). It does not ask whether the loop's thread is runnable.

**Fix.** From the fourth tick of a stall, the supervisor reads the states of the node's threads. The limits of 0.6 s and 1.4 s count only the ticks at which none is runnable, and a limit of 30 s counts all. The rule about CPU time is gone, with its test.
`TestBusyProcessIsRunnableUntilItIsStopped` checks the reading on a real process. A node that is starved while its siblings are not counts as blocked ([LIM8-2](bug-LIM8-2-starved-node-keeps-its-clients.md)).

**Cost.** An endless loop holds its MQTT clients for 30 s instead of 1.4 s, or until their keepalive. Counting the CPU time of the stall would keep the short limit, but a guest can be charged for the time that its hypervisor takes, and a gateway with a backlog of handshakes uses its CPU too.
