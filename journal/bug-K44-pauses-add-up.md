# K44: the pauses of consecutive failures add up

- **State:** open
- **Test:** `TestPauseAfterThreeSilentGatewaysInARow` in `internal/testing/sim`
- **Known issue:** If the next gateway falls silent just as a client has moved to it, the pauses add up: about 1 s for each.

From the project's earlier records. In the simulator, two silent gateways in a row paused a subscriber for 1.9 to 2.1 s, and three for up to 3.0 s. On real processes with fixed times between the faults, an independent model tester measured 1.00 s.

Each failover keeps the limit, but the client can only start to time a connection once it has moved there. So any positive timeout exceeds 2 s with enough failures in a row.
A shorter one would move clients after ordinary retransmissions, and was not tried. Clusters above 16 brokers were not run.
