# PAU-17: links return late after a firewall's rejections

- **State:** open
- **Test:** `TestGatewayLinksAgainAfterAFirewallHasRejectedIt` in `internal/peer/trunk`
- **Known issue:** After a firewall has rejected connections between hosts for 10 s or longer, a fleet with trunks links again slowly. With 81 brokers, cut-off gateways were ready 2.4 s after the last rejection, and had all links after 3.7 s. The delay grows with the fleet, up to about 20 s.

Found by an independent model tester, as a cost of the [fix of SAT-2](../catalog-overload.md#the-runs-on-a-fleet). A firewall answered with TCP resets for 20 to 25 s, between TLS hosts on six shared CPUs.
Nothing was lost, and the rejection of one zone paused clients for less than 0.5 s. So clients wait for those links only if they have no other gateway, or if another failure follows.

| Broker hosts; what was cut off | Time until the last link | Before that fix |
|---|---|---|
| 9 of 8 nodes; three gateway hosts of one node, twice in one run | 1.2 and 2.2 s | 0.45 and 0.35 s |
| 27 of 3 nodes; the same, once | 3.7 s | 1.0 s |
| 27 of 3 nodes; eight of those hosts, once | 5.0 s | 7.3 s |
| 40 of 2 nodes in the simulator; one gateway, for 10 s | 2.5 to 3.3 s with four seeds | 0.39 s with two seeds and no backoff |

**Cause.** A rejected dial fails with `ECONNREFUSED`, like that of a dead process, and `recordRefusal` backs off from it. A restarted broker ends the backoff with its new ID, but this one keeps its ID.
The 20 s are `maxRefusalDelay`; no fleet of that size was measured.

**Not attempted.** A node could forget its refusals when it regains its first trunk. That would not help a node that kept some trunks, and it adds dials to the storm that the backoff prevents, which only a fleet can measure.
