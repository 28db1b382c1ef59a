# DSN-1b: a zone's return can overload capped links

- **State:** open
- **Test:** `TestPartlyRepairedZoneReturnsOnCappedLinks` in `internal/testing/sim`
- **Known issue:** If the brokers' links are 70% full or more, the copies at a lost zone's return can overload them. Deliveries paused for 2.2 s in 1 of 15 runs on real processes, without a failed publish. After a partial repair, up to 3 of 8 simulated runs paused for 6 to 16 s, and some refused publishes.

This remains of [DSN-1](bug-DSN-1-repair-overloads-the-survivors.md). A sweep of seeds in the simulator found it, with links of 330 kB/s. There, a return before the repair's start kept the limit, and so did the same load on limited CPUs.
On real processes, DSN-1's scenario has the return before any repair, and caps only the survivors' input. Three or four such clusters shared four cores. In both slow runs with logs, a survivor had been quarantined before the return, and the pause grew during the refill.

**Cause.** The survivors carry more replicas than before, and their output is the source of every copy. Each receiver's window keeps a queue there, of 300 to 500 ms together. In the one collapse that was traced, a broker was then quarantined, and the goodput stayed low after the copies had ended.

**Failed attempt.** Steps of the refill every 10 s instead of 3 while brokers queue left 2 of 8 runs, and keep shards at two replicas for longer. A source that limits all of its backfills together was not tried.

**At b44cb1f3,** with the doubled steps, 11 of 13 runs on real processes paused for 0.1 to 1.2 s, and two for 4.0 and 6.7 s. In the one with logs, a survivor was again quarantined 5 s before the return.
The refill then placed 2, 8, 16, 32, 50 and 36 replicas in successive seconds. Within a second of the last step, two survivors had round trips of 1.4 to 1.6 s to a returned broker, and those links ended for their backlog.
Only one of the nine passing runs with logs had a quarantine. One cause of that was [DSN-1d](bug-DSN-1d-proxies-overload-the-survivors.md).
With that fix, the same scenario paused for at most 1.8 s in 14 of 15 runs, and for 2.2 s in one, on a saturated machine. The simulator's case still fails.
