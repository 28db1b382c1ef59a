# PAU-2: several starved nodes pause delivery for just over 2 s

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestCappedBrokerBesideTwoStarvedOnes` in `internal/testing/sim`
- **Known issue:** If all nodes are short of CPU time, a move of clients or a slow broker can pause delivery for up to 3.3 s, in about 1 of 100 simulated runs. With pauses of 200 to 400 ms on every node, a fifth of the runs exceed 2 s, by up to 4 s.

This remains of [K49](bug-K49-pauses-on-busy-machines.md): 2 of 400 seeds of its scenario, with 2.02 and 2.11 s.

| Seed | Trace |
|---|---|
| 26 | Both gateways found themselves starved within 0.3 s. Their clients moved twice, and both rejected them for the 500 ms of the search |
| 104 | The two healthy brokers were starved. Their round trips leave out their own pauses, so the quarantine took 2 s. The challenger then lacked two entries, which cost a second election |

Each step of a failover waits for a node that is paused for up to 250 ms at a time.

**Partial fix.** Among machines that are all short of CPU time, chance made gateways "starved", and their clients moved for no gain. Below 750 ms per second, a node must now have been paused four times as much as most others.
That removed four of six failing seeds (`TestClientsStayOnGatewaysThatAreAsBusyAsTheBrokers`).

**Failed attempt.** The voter with the longer log skipped its pre-vote. That fixed seed 104, but six of 400 seeds still failed, one with 2.6 s.

**At 41f1ee7c,** seed 104 paused for only 1.2 s, so the test no longer ran its case. 18 of 1,728 seeds paused for over 2 s, and the worst, 1586, for 3.23 s.
The test now runs seed 97, with 2.58 s. None of these seeds was traced, so the known issue no longer requires two starved brokers.

**The expected failure** no longer depends on one seed. With pauses of 200 to 400 ms instead of 50 to 250, 5 of 24 seeds paused for 2.2 to 6.0 s, and the test searches 64 for one. Seed 97 keeps its limit of 3 s.

**With [held-back followers](../held-back-followers.md),** 3 of those 24 seeds paused for 2.2 to 3.2 s, and two for 2.0 s. With the shorter pauses, 5 of seeds 6001 to 6200 paused for up to 2.24 s, against 6 before. No threshold was added.
