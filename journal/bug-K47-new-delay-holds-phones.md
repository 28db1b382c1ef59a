# K47: a new delay with a rising demand holds phones for seconds

- **State:** open
- **Test:** `TestNewDelayWithARisingDemandHoldsNoPhone` in `internal/testing/sim`
- **Known issue:** If a gateway's round trip rises by over 300 ms while its phones' demand rises, it holds their messages for up to 4 s in each direction, for a minute or longer.

From the project's earlier records. In the test, a gateway with 2,400 phones gets a delay of 350 ms as their rate triples. A delivery took 3.7 s, 15 s later.

**Cause.** `gateway/pacing.go` takes the delay for a queue that the phones cause, and no delay counts as the path's while the machine is an outlier.

**Failed attempt.** Raising `minOverflowQueueing` from 300 to 600 ms left the 3.7 s, and made phones redial in `TestPhonesThatSaturateTheirGatewaysNetworkArePaced`.
