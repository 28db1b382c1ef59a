# WPA-1: a long constant delay collapses admission

- **State:** open
- **Test:** `TestLongConstantDelayKeepsTheGoodput` in `internal/testing/sim`
- **Known issue:** If the round trip between all hosts rises by 0.8 s or more, gateways refuse most publishes while that lasts, although the network has capacity. At 1.1 s, three hosts acknowledged 12 of 300 per second, against 22 on 8b2de0e.

Found by an independent model tester on real processes, in three of three runs. Nothing was lost, and the rate returned within 5 s of the delay's end.

**Cause, by reading.** Admission takes at most 750 ms of a new latency for the path's, so the window shrinks to its floor. [K28](bug-K28-no-catch-up-under-a-cap.md)'s fix takes a delay above 1 s for a queue, and lowers that floor.

**Failed attempts.** The test acknowledges 4 to 6 publishes/s. Both changes restored the earlier floor here, and brought K28 back.

| K28's rule applies only | Publishes/s | Failed seeds of K28's test |
|---|---|---|
| Above 2 s | 14 to 16 | 6 of 20 |
| If the delay differs from its mean by 20 ms | 14 to 15 | 5 of 20 |

K28's fix stays, because either rate is an outage, and K28 leaves shards without their redundancy. A longer limit than 750 ms was not tried.
