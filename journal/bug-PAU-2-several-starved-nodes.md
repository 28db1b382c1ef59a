# PAU-2: several starved nodes pause delivery for just over 2 s

- **State:** open
- **Test:** `TestCappedBrokerBesideTwoStarvedOnes` in `internal/testing/sim`
- **Known issue:** If all nodes are short of CPU time and two lack it for over half of the time, a move of clients or a slow broker can pause delivery for about 2.1 s.

This remains of [K49](bug-K49-pauses-on-busy-machines.md): 3 of 150 seeds of its scenario, with 2.02 to 2.11 s.

| Seed | Trace |
|---|---|
| 26 | Both gateways found themselves starved within 0.3 s. Their clients moved twice, and both rejected them for the 500 ms of the search |
| 64 | A gateway and a broker were starved, and the clients moved. The pause began before the cap |
| 104 | The two healthy brokers were starved. Their round trips leave out their own pauses, so the quarantine took 2 s |

Each step of a failover waits for a node that is paused for up to 250 ms at a time. No fix beyond K49's was tried.
