# OPS7-1: sessions, wills and messages aged while `shutdown` waited for the drain

- **State:** fixed
- **Tests:** `TestNothingAgesDuringTheDrainOfAShutdown` and `TestNothingAgesUntilTheFirstGatewayRuns` in `internal/testing/sim`

Found by an independent model tester. One group call of 45 s held the drain, during which no phone could connect. Only the stop ended the log time, so 10 of 10 sessions
with an expiry of 30 s ended, their wills were published, and a message under a rule expired.

The drain step now freezes each broker's log time and the age of its archives, as an outage does. The leader also proposes no expiry by the local clock. No entry or format
changes. The cost is that nothing expires for the up to 75 s in which the last clients still publish.

The same happened after the start if the gateways came later than the brokers. So a broker that has loaded a shutdown's files also keeps its time frozen until its first
session with a gateway.
