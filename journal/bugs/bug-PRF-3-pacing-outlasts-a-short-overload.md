# PRF-3: the pacing of phones outlasts a short overload

- **State:** open
- **Test:** `TestPacingEndsWithAShortOverload` in `internal/testing/sim`
- **Known issue:** If a gateway's loop has a queue for 0.5 s, its phones' deliveries are held for about 700 ms, for several seconds after the queue has drained.

Found by an independent model reviewer of the performance, with profiles and prototypes. It also showed in two of four runs without a fault.

**Cause.** `hasQueue` in `gateway/pacing.go` starts a write interval of 750 ms, which decays over seconds.

**Trial.** Pacing for the loop's queue only after 2 s, and ending it at the loop's first idle time, took the p99 after the overload from 663 to 726 ms down to 1 and 2 ms. The overload tests were not run with it.

The test's p99 is about 850 ms, and 2 ms if the loop's queue starts no pacing.
