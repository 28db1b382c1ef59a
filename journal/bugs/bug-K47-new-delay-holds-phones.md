# K47: a new delay with a rising demand holds phones for seconds

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestNewDelayWithARisingDemandHoldsNoPhone` in `internal/testing/sim`
- **Known issue:** If a gateway's round trip rises by over 300 ms while its phones' demand rises, deliveries take about 3.5 s at first. If that round trip also varies, it holds their messages for up to 4 s in each direction, for a minute or longer.

From the project's earlier records. In the test, a gateway with 2,400 phones gets a delay of 350 ms as their rate triples. A delivery took 3.7 s, 15 s later.

**Cause.** `gateway/pacing.go` takes the delay for a queue that the phones cause, and no delay counted as the path's while the machine was an outlier.

**Partial fix.** A delay that varies by less than 20 ms for 3 s now counts as the path's, since an overflowing queue has retransmissions. The pacing ends after 10 s, and the test asserts the limit from 25 s on.
Before those 3 s have passed, the delay cannot be told from the phones' own queue, and deliveries took 3.3 to 3.5 s in four seeds. After the pacing, the moves of [K48](bug-K48-service-falls-behind.md) caused 2.2 s.

**Failed attempt.** Raising `minOverflowQueueing` from 300 to 600 ms left the 3.7 s, and made phones redial in `TestPhonesThatSaturateTheirGatewaysNetworkArePaced`.

**Second attempt.** Limiting the interval to 1 s while the last five round trips are within 20 ms of each other took the onset from 3.5 s to between 2.5 and 2.6 s, in three seeds.
That is still above the limit. It is left out, since a full interface queue may be as constant, and only the longer interval drains that. The simulator's network drops no packet, so it cannot decide this.
