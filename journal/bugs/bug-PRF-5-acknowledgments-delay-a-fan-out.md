# PRF-5: acknowledgments take turns with a fan-out

- **State:** fixed
- **Test:** `TestAcknowledgmentsDelayNoFanOut`, `TestLargeFanOutEndsWithinItsLimitOnABusyLoop` and `TestAcknowledgmentDelayBesideAStandingFanOut` in `internal/driver/scheduler`

Found by an independent model reviewer of the performance, with profiles and prototypes. On a gateway with many publishers, a hot topic's last subscriber waited several times as long as its writes took.

**Cause.** Each round gave a fan-out half a quantum, and the due acknowledgments a whole one.

**Fix.** While a fan-out has work, a busy loop lets the acknowledgments of sparse clients wait. A fan-out that is 10 to 100 ms old gets turns of 0.5 ms.
The hot topics' p99 fell from 71 ms or more to between 43 and 60 ms. [write-scheduler.md](../write-scheduler.md#a-fan-out-on-a-busy-loop) has each part's gain.

**Cost.** During a fan-out, a client that rarely publishes gets its acknowledgment up to 30 ms later. During a large one, other messages wait up to 0.5 ms at each node that runs it.
