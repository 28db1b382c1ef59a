# PAU-4: slow brokers in quick succession rarely pause for over 2 s

- **State:** open
- **Test:** `TestThreeRandomBottlenecksOfASlowSeed` in `internal/testing/sim`
- **Known issue:** If brokers become slow in quick succession, delivery pauses for up to 3.3 s in about 1 of 200 simulated runs.

This remains of [K38](bug-K38-second-slow-broker.md). After its fix, `TestThreeRandomBottlenecksInARow` failed for 2 of seeds 1001 to 1400: 1034 with 3.26 s, and 1154 with 2.17 s.
Neither was traced. [slow-host-pauses.md](slow-host-pauses.md#what-remains) has the earlier attempts.
