# WPA-1b: a round trip above 1.5 s throttles the SDK

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestRoundTripAboveTheProducersWindowKeepsTheGoodput` in `internal/testing/sim`
- **Known issue:** If the round trip between all hosts rises above about 1.5 s, a part of the publishes is refused although the network has capacity. At 1.8 s, 200 to 270 of 300 per second were acknowledged.

This remains of [WPA-1](bug-WPA-1-constant-delay-collapses-admission.md), and was found in the simulator.

**Cause.** While its answers are late, the SDK keeps only 1.5 s of its acknowledged rate unanswered. It cannot tell a slow commit from a gateway that does not read it.

**Failed attempt.** A window of 1.5 times the latest latency, from 1.5 to 3 s of the rate, acknowledged all 300 per second, which confirms the cause. But an overload's own queue then widens the window:
in `TestOverloadKeepsTheGoodput`, phones still had refusals and a p99 of 10.7 s from 10 s after the overload.
