# PAU-17: links return late after a firewall's rejections

- **State:** fixed
- **Test:** `TestGatewayLinksAgainAfterAFirewallHasRejectedIt` in `internal/peer/trunk`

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

**Fix** (`peer/trunk/refusals.go`). A broker that answers with the ID that was rejected proves that it was not dead, so its answer ends the backoff of all rejected brokers. That adds no dial after a real crash.
With few rejected brokers the first answer could still be late, so the limit after a TCP reset follows their number instead of the cluster's size, down to 2.5 s. A third of the brokers gives the old limit, and a refusal by admission keeps it.

**Rejected.** A flat limit of 2 s would send the handshakes of a whole fleet to a restarted zone four times as fast. Floors of 1.5 and 2 s exceeded the dials that `TestDialsOfADeadHostBackOffInALargeFleet` permits: 235 and 198 against 192.

**Cost.** Each node dials a single dead broker every 1.25 to 2.5 s, whatever the fleet's size. A node that a firewall separates from one broker alone can still need 2.9 s. The table's runs on real processes were not repeated.
