# PRF-3: the pacing of phones outlasts a short overload

- **State:** fixed
- **Test:** `TestPacingEndsWithAShortOverload` in `internal/testing/sim`, and `TestOnlyALastingQueueStartsThePacing`, `TestPacingEndsOnceTheLoopHasSpareTime` in `internal/gateway`

Found by an independent model reviewer of the performance, with profiles and prototypes. After a queue of 0.5 s in a gateway's loop, its phones' deliveries were held for about 700 ms, for several seconds.
It also showed in two of four runs without a fault.

**Cause.** One tick with a queue in the network or with starvation, or five with a queue in the loop, started a write interval of 750 ms. That decayed over seconds, whatever the loop's load.

**Fix.** A queue of the loop must last for 2 s, and one of the network for 0.3 s. Pacing for the loop ends at the first tick with spare time and the usual demand. [pacing-and-moves.md](../pacing-and-moves.md) has the measurements.

**On real processes,** three runs on quiet VMs had 2.2 to 3.5 ms, and four [on noisy ones](../speed-targets.md#a-check-of-the-last-change-to-the-loop) still 638 to 763 ms.

**Cost.** A lasting overload of the loop is paced 1.5 s later, and one of the network 0.2 s later.
