# PAU-7b: many phones wait on a gateway with a delayed output

- **State:** open
- **Test:** `TestManyPhonesLeaveAGatewayWhoseOutputToItsPeersIsDelayed` in `internal/testing/sim`
- **Known issue:** If a gateway with thousands of phones has its output to its peers delayed by over 1 s, those that move last wait for over 2 s. With 2,000 phones and 1.1 s, deliveries took 3.3 s.

This remains of [PAU-7](bug-PAU-7-few-phones-wait-on-an-outlier.md). The moves take 2 ms per client, up to 10 s.
Faster moves were not tried: a gateway that its own phones saturate has such round trips too, and their reconnects would [add to that](overload.md).
