# K38: a second slow broker pauses delivery while the first still has a backlog

- **State:** open
- **Test:** `TestSecondBrokerIsDelayedBeforeTheBacklogOfTheFirstHasDrained` in `internal/testing/sim`
- **Known issue:** If a broker becomes slow before the previous slow one's backlog has drained, delivery can pause for 2 to 5 s.

From the project's earlier records. An independent model tester measured 2.17 s on real processes. `TestThreeRandomBottlenecksInARow` failed for 4 of 453 seeds, with up to 3.3 s.

The test delays one of three brokers by 3 s, and another at the moment when that fault ends. It paused for over 2 s in 19 of 30 seeds, with up to 3.1 s. The first broker's frames are still in transit, and its new ones wait behind them, so no majority is fast.
Of 16 pairs of caps and delays of 2.5 s, only two delays exceeded 2 s, and only with three brokers.

No further fix was tried in this round. [slow-host-pauses.md](slow-host-pauses.md#what-remains) has the earlier ones.
