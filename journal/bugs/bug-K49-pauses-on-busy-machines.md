# K49: a capped broker on a saturated machine pauses for over 2 s

- **State:** fixed
- **Test:** `TestCappedBrokerOnABusyMachine` in `internal/testing/sim`
- **Change:** Nodes that often lose their CPU now detect a slow broker and route around it. The cause was shown only in the simulator.

From the project's earlier records. `hivelane verify --seed 1969952071` paused for 2.84 s on four shared CPUs, while a broker's input was capped to 4 Mbit/s.
The test builds the same conditions, with all nodes paused for 50 to 250 ms after each 100 ms.

**Cause.** A node discarded the echo of each heartbeat that it had sent before its own latest pause. Once a round trip exceeded the time between two pauses, it discarded all of them.
The trace shows an estimate that stayed at 12 ms through 8 s of the cap, so nobody suspected the broker.

**Fix.** Round trips are measured in the node's running time (`link/running_time.go`). One that spans a pause counts without that pause, as a lower bound.

| | Seeds above 2 s | Longest |
|---|---|---|
| Before | 20 of 24 | 7.10 s |
| After | 3 of 150 | 2.11 s |

Those three are [PAU-2](bug-PAU-2-several-starved-nodes.md). The fix has no measured cost.
