# PAU-7b: many phones wait on a gateway with a delayed output

- **State:** open
- **Test:** `TestManyPhonesLeaveAGatewayWhoseOutputToItsPeersIsDelayed` in `internal/testing/sim`
- **Known issue:** If a gateway with thousands of phones has its output to its peers delayed by over 1 s, those that move last wait for over 2 s. With 2,000 phones and 1.1 s, deliveries took 3.3 s. The load balancer does not help unless its own path to the host is delayed too.

This remains of [PAU-7](bug-PAU-7-few-phones-wait-on-an-outlier.md). The moves take 2 ms per client, up to 10 s.

**Failed attempts,** in the simulator, where the pause was 3.18 s.

| Change | Result |
|---|---|
| All moves within 1 s | 3.18 s |
| All moves at once | 0.70 s. Left out: any 300 ms of slowness would then reconnect all of a gateway's phones. The simulator has no cost for that, but a real gateway needs [about 10 s for 17,000 handshakes](../handshakes.md), so a short fault would become a long pause |
| Also no trial of pacing first | 0.70 s, and `TestPhonesThatSaturateTheirGatewaysNetworkArePaced` failed |

**Behind the [load balancer](../load-balancer.md).** The host answers `/acceptz` with 404, so it gets no new phones and keeps the others. Closing them would be the rejected "all moves at once". So this bug is unchanged.
