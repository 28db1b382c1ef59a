# PRF-5: acknowledgments take turns with a fan-out

- **State:** open
- **Test:** `TestAcknowledgmentsDelayNoFanOut` in `internal/driver/scheduler`
- **Known issue:** On a gateway with many publishers, their acknowledgments take more of the loop than a fan-out does. That can double the time until a hot topic's last subscriber has its message.

Found by an independent model reviewer of the performance, with profiles and prototypes.

**Cause.** Each round gives a fan-out half a quantum, and the due acknowledgments a whole one (`runJobTurns`, `writeAcknowledgments`).

**The test** has a simulated clock, on which a fan-out with 20 ms of writes takes 56 ms.

**Trial.** With acknowledgments waiting for up to 30 ms behind a fan-out, a surge's p99 in the median second was 16 and 21 ms instead of 32 and 33. A run without that change also had 16 ms once, so the gain is not proven.
