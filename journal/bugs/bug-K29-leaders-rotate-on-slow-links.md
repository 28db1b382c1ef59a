# K29: leaders rotate on saturated slow links

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestOneElectionEndsAFailoverOnSaturatedSlowLinks` in `internal/testing/sim`
- **Known issue:** On saturated links of about 100 kB/s, one failover can take several elections. A snapshot never ends over a link that is slower than its shard.

From the project's earlier records. A new leader must send its log, which makes it look slow, so its followers replace it ([congestion.md](../congestion.md#seeds-that-did-not-settle)).

One reset of the leader's connections caused 1, 4 and 2 elections in the first three seeds of the test, and up to 24 in 60 seeds. With three replicas, no stalls and no fault there was none.
After their faults, seeds 7001934 and 7003843 of `TestSeeds` had 7 and 17 elections, and settled in 118 and 93 s. The grace period in `replica/slow_leader.go` ends the rotation, but only by doubling.

**Failed attempt.** With that grace period from the first leader that commits nothing instead of the second, 14 of 20 seeds still had several elections, as before, and the most rose from 11 to 15.
A replica whose link is slower than its shard's writes cannot catch up in any design; that part was not run.

Two more attempts ran with 60 seeds each. The counts include the return of the leadership to its preferred member.

| Attempt | Elections, mean and most | Mean longest pause |
|---|---|---|
| None | 3.8, 22 | 7.1 s |
| No return of a leadership within 2 s of a stalled commit | 2.9, 21 | 7.2 s |
| A grace period of 8 s, doubling, for the third leader in a row, also if it commits | 2.5, 5 | 6.7 s |
| Both | 2.1, 4 | 7.1 s |

The grace period ends the rotation, but the pause stays, since the links cause it. It would also keep a leader that really is slow for 8 s after two earlier changes, which breaks G14. Neither was kept.

**A bound.** A change of other frames gave the first seed 33 elections. Now the fifth leader in a row gets a grace period that outlasts its commit, if each earlier one committed and was replaced within 4 s.
The most elections of 48 seeds fell from 33 to 13, and the 39 runs with up to 6 did not change. Three slow brokers in a row do not reach that count.
