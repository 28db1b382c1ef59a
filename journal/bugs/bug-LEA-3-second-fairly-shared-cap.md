# LEA-3: a second capped leader can pause delivery for over 2 s

- **State:** open
- **Test:** `TestFairlySharedCapOnOneBroker` in `internal/testing/sim`
- **Known issue:** If a leader's input is capped at a fifth of its load 3 s after another such cap has ended, delivery pauses for up to 2.3 s in about 1 of 100 simulated runs.

Found in the simulator: seeds 128 and 144 paused for 2.07 and 2.23 s, both during the second cap. It resembles [PAU-4](bug-PAU-4-three-slow-brokers-in-a-row.md), but there was no time to trace it or to try a fix.

The rate has risen. The case `1mbit-input=true` exceeded 2 s in 1 of 1,330 seeds at a20e085d, 0 of 1,307 at e75a156e, 7 of 2,033 at 2fb1e8b6, 7 of 1,357 at b7642c36 and 11 of 1,314 at c8d71f30.
The median of a run's longest pause (0.68 s) and its 90th percentile (about 1 s) have not changed, so a bisection needs over 1,000 seeds per step. The cause is probably in e75a156e..2fb1e8b6.
