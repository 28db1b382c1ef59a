# K39: a gateway's delay and a kill paused for 2.32 s

- **State:** not reproduced
- **Test:** `TestGatewayIsDelayedAndABrokerIsKilled` in `internal/testing/sim`
- **Change:** None.

From the project's earlier records. c039ee2 made services probe a silent gateway early, but the case had not been run again.

The test delays all output of a gateway by 1.07 s at f = 2, and kills a leader at a random time within 1.5 s. None of 200 seeds paused for over 2 s. On real processes, an independent model tester measured 1.00 s for the same faults at 8b2de0e.
