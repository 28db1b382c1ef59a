# HOS9-3b: a wrong clock delays the expiry of saved messages while a host is missing

- **State:** open
- **Outcome:** no fix is possible
- **Test:** `TestSlowWallClockOfOneOfTwoStartedHostsDelaysNoExpiry` in `internal/testing/sim`
- **Known issue:** After a stop of all nodes, a saved message can arrive after its expiry if a wall clock is behind and fewer than 2f+1 machines have started. So can one that was published while a clock was ahead and its gateway had seen fewer machines than that. Repair a clock that `status` reports.

Found by an independent model tester. With two of three hosts up and one an hour behind, a message of 3 s arrived after 13 s.

Two clocks that differ look the same whether one is behind or the other is ahead. Choosing the faster would drop acknowledged messages, and waiting for a third would stop deliveries during a tolerated fault. So the slower counts at the start, and the faster for a timestamp.
