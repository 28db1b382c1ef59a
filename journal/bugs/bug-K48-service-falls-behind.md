# K48: a service falls behind after its round trip jumps

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestServiceKeepsUpAfterItsRoundTripJumps` and `TestNewDelayWithARisingDemandHoldsNoPhone` in `internal/testing/sim`
- **Known issue:** A service that stays on a gateway whose round trip jumps to 360 ms falls about 3 s behind, and further if TCP's window is below its rate times that round trip.

From the project's earlier records. A service at 1 MB/s fell 23 s behind on a fleet. The simulator has two ways to fall behind at that rate and round trip.

| Window of a connection | Result |
|---|---|
| 256 KiB, which carries 0.7 MB/s | The lag grew to 10.8 s in 15 s. That fits the small congestion window that `ss` showed on the fleet, and is beyond the connection's capacity |
| 4 MiB | 3.0 s, and normal after 12 s |

In the second case the gateway becomes degraded and ends the service's connection. The service has no other gateway, and returns after two dials through the delay.
Admission then releases its backlog only slightly faster than the usual rate.

The trace has the request to move at 1.3 s after the fault, the first dial's rejection at 2.1 s, and the second one's welcome at 2.8 s.

**Failed attempt.** Admitting the first dial left 2.2 to 2.3 s in three seeds, and would keep clients behind a load balancer on the slow gateway. A gateway cannot tell whether a client has another one.
