# K44: the pauses of consecutive failures add up

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestPauseAfterThreeSilentGatewaysInARow`, `TestPauseAfterTwoCutOffGatewaysInARow` in `internal/testing/sim`
- **Known issue:** If three or more gateways each fall silent just as a client has moved to them, the pauses add up: 0.9 s for each. Two that are cut off from the brokers in succession, but not from their clients, pause them for about 2.1 s.

From the project's earlier records. In the simulator, two silent gateways in a row paused a subscriber for 1.9 to 2.1 s, and three for up to 3.0 s. On real processes with fixed times between the faults, an independent model tester measured 1.00 s.

**Partial fix.** A new connection inherited the old one's silence as its expected delay, so it waited 1.2 s instead of 0.9. Only a phone's does now.
Two gateways in a row pause for 1.8 s in all of 60 seeds, of which 41 exceeded 2 s before (`TestPauseAfterTwoSilentGatewaysInARow`). It needs the new SDK.

The client can only start to time a connection once it has moved there. So any positive timeout exceeds 2 s with enough failures in a row.

**Gateways without peers.** Such a gateway still answers pings, so its clients stay until its links time out, after 1 s. In the [release's record](../release-record.md), a publisher's gateway and then a subscriber's
were cut off 1 s apart, which paused one topic for 2.04 s. The simulator shows 2.1 s. A shorter link timeout was not tried.

**Failed attempt.** Suspecting a new connection after 500 ms brought three gateways to 1.9 s. But an overloaded gateway that does not read a client sends it a heartbeat only every 500 ms,
so services could move from one to the next, and a fourth failure would still exceed the limit. Clusters above 16 brokers were not run.
