# LEA-3: a second capped leader can pause delivery for over 2 s

- **State:** open
- **Test:** `TestFairlySharedCapOnOneBroker` in `internal/testing/sim`
- **Known issue:** If a leader's input is capped at a fifth of its load 3 s after another such cap has ended, delivery pauses for up to 2.3 s in about 1 of 100 simulated runs.

Found in the simulator: seeds 128 and 144 paused for 2.07 and 2.23 s, both during the second cap. It resembles [PAU-4](bug-PAU-4-three-slow-brokers-in-a-row.md), but there was no time to trace it or to try a fix.
