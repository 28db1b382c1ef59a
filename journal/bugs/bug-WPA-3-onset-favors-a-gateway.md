# WPA-3: a gateway can take the others' share of an overload

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestOnsetOfAnOverloadFavorsNoGateway` in `internal/testing/sim`
- **Known issue:** At the onset of an overload of the network, some gateways can keep a larger share than the others. In about 3% of simulated runs, the goodput then stayed at 76 to 84% of the capacity until the overload ended.

Found by `TestOverloadKeepsTheGoodput`, which failed in 2 of about 60 runs with different seeds and builds, such as seed 4 at 49270d32. One host's gateways had 500 to 1,000 proposals pending, and the others 20. Nothing was lost.

**Cause.** A gateway takes a sudden delay for the path's if its demand is usual (`updateTransitTime`). The queue at the onset also delays the clients' publishes, so the delay can show first. Only the start of a probe cycle
soon afterwards corrects that. With the larger window, that gateway's clients stop waiting, so it learns its rate as the usual one and takes part in no probe.

**Failed attempts.**

1. Probing whenever the demand is above the usual one and the delay only assumed. A probe of 500 ms does not drain a queue of 450 ms that the clients refill, so it confirmed the delay.
2. Retracting an assumed delay if the demand exceeds the usual one within a second. That removes the fault:

   | 29 onsets, spread over the probe cycle | Onsets after which a gateway assumed over 200 ms | Goodput 10 s later, per second | p99 then, s |
   |---|---|---|---|
   | Without it | 13 | 3,369 to 4,384 | 3.7 to 6.2 |
   | With it | 0 | 4,172 to 4,205 | 3.7 to 3.9 |

   But a burst after a stall exceeds the usual demand too. `TestStallLeavesNoBacklogOnAGatewayWithASlowPath` had a delivery of 5.9 s in 1 of 18 seeds.
3. The same, except for a delay of the gateway's own machine. That test passed 18 seeds, but `TestSlowPathPacesNoPhone` failed in 1 of 6, and `TestNetworkThatSlowsDuringAnOverloadKeepsTheGoodput` in 1 of 30. Neither failed without it.

The retraction needs a sign that tells a risen demand from a burst.
