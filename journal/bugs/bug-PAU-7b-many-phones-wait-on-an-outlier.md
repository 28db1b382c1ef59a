# PAU-7b: many phones wait on a gateway with a delayed output

- **State:** fixed
- **Test:** `TestManyPhonesLeaveAGatewayWhoseOutputToItsPeersIsDelayed` in `internal/testing/sim`

This remained of [PAU-7](bug-PAU-7-few-phones-wait-on-an-outlier.md). With 2,000 phones on a gateway whose output to its peers was delayed by 1.1 s, deliveries took 3.2 s.

**Cause.** The gateway first paced its phones for 4 s, which adds up to 1 s in each direction, and then moved them over 6 s.

**Fix.** An outlier moves all its phones at once if its round trips queue for 1 s or its sessions have timed out, unless an overload may be the cause. The test's pause is 1.4 s in six seeds.
[pacing-and-moves.md](../pacing-and-moves.md#which-phones-a-degraded-gateway-keeps) has other delays.

**Failed attempts,** in the simulator.

| Change | Result |
|---|---|
| All moves within 1 s | 3.18 s |
| All moves at once, on any outlier | 0.70 s. Left out: any 300 ms of slowness would then reconnect all of a gateway's phones |
| Also no trial of pacing first | 0.70 s, and `TestPhonesThatSaturateTheirGatewaysNetworkArePaced` failed |

**Cost.** Such a delay causes as many reconnects as a crash, even if it ends soon after. The simulator has no cost for them, but real gateways need [seconds for their handshakes](../handshakes.md).
