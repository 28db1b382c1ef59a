# WPA-1: a long constant delay collapsed admission

- **State:** fixed
- **Test:** `TestLongConstantDelayKeepsTheGoodput` in `internal/testing/sim`
- **Change:** If the round trip between all hosts rises by about a second and stays there, gateways return to the full rate instead of refusing most publishes. They still refuse some until TCP has adapted, which took up to 20 s.

Found by an independent model tester on real processes, in three of three runs. At a round trip of 1.1 s, three hosts acknowledged 12 of 300 publishes per second, against 22 on 8b2de0e. Nothing was lost.

**Cause.** Admission took at most 750 ms of a new latency for the path's, so the window shrank to its floor. [K28](bug-K28-no-catch-up-under-a-cap.md)'s fix took a delay above 1 s for a queue, and lowered that floor.
All proposals also timed out at the start, just before the first report of the delay arrived.

**Fix.** A round trip of 0.3 to 2 s that stays within a tenth of its mean for 2 s is no queue (`link/steady_delay.go`). It counts as transit, and K28's rule applies only to what exceeds it. A proposal's timeout also follows the gateway's own round trips.

| Publishes/s in the tester's script, per 5 s from the start of the delay | |
|---|---|
| Before | 177, 63, 12, 11, 12, 9, 13, 11, 12 |
| After | 186, 96, 22, 20, 280, 290, 286, 354, 251 |

In the first 15 s, the real links had round trips of 1.1 to 2.5 s with silences of over a second, as under a cap. The control passes, and a round trip of 0.8 s kept the rate throughout.
[WPA-1b](bug-WPA-1b-round-trip-above-the-producers-window.md) has what remains.

**Failed attempts.**

| K28's rule applies only | Result |
|---|---|
| Above 2 s | 14 to 16 publishes/s, and 6 of 20 seeds of K28's test failed |
| If the delay differs from its mean by 20 ms | 14 to 15 publishes/s, and 5 of 20 failed |
| If the round trip varies, not counting silences | A silent link looked steady, about 120 times in five runs of K28's test. |
| If a round trip of any length varies | Queues of 3 to 10 s passed for steady in about 40 of 100 runs of K28's test |
