# PAU-4: slow brokers in quick succession rarely pause for over 2 s

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestLeaderIsDelayedWhileItsPredecessorsQueueDrains` in `internal/testing/sim`
- **Known issue:** If brokers become slow in quick succession, delivery pauses for up to 3.3 s in about 1 of 400 simulated runs.

This remains of [K38](bug-K38-second-slow-broker.md). After its fix, `TestThreeRandomBottlenecksInARow` failed for 2 of seeds 1001 to 1400: 1034 with 3.26 s, and 1154 with 2.17 s.
Only 1034 still fails.

**Cause.** The second broker's input was capped at 1 Mbit/s, behind an unlimited queue. When the cap ended, that queue delayed every packet for another 3.2 s, including new handshakes.
The third broker's input was delayed from that moment, so their common shards had no reachable majority. They elected leaders 50 ms after the queue had drained.

**Failed attempt.** To keep that queue short, catch-up to a quarantined host was limited by the link's window, as in a congestion. Seed 1034 still paused for 3.2 s, and 9 of 400 seeds failed instead of 1.
[slow-host-pauses.md](../slow-host-pauses.md#what-remains) has the earlier attempts.

At 9cc17c9, seed 162 of that scenario paused for 2.25 s. It was not traced.

**At 41f1ee7c,** seed 1034 paused for only 0.75 s, so the test no longer ran its case. 3 of 964 seeds paused for over 2 s. The test now runs the worst, 1260, with 2.66 s. It was not traced.

**Seed 1260** later paused for only 0.5 s, and its test passed either way. The expected failure now builds the cause: it caps a leader's input for 1 to 2 s, and delays the next leader's at the cap's end. That paused for 2.4 to 3.1 s in 9 of 12 seeds.

**With [held-back followers](../held-back-followers.md),** that case paused for 2.1 to 3.4 s in 5 of 12 seeds. The first broker's queue is from before any verdict, so holding it back does not shorten that.
Seeds 1001 to 1120 of three random bottlenecks paused for at most 1.6 s. No threshold was added.
