# DSN-1b: a partly repaired zone returns on capped links

- **State:** open
- **Test:** `TestPartlyRepairedZoneReturnsOnCappedLinks` in `internal/testing/sim`
- **Known issue:** If the brokers' links are 70% full, and a lost zone returns after its repair has begun, the copies can overload the links. Deliveries paused for 8 to 16 s in 3 of 8 simulated runs, and publishes were refused.

This remains of [DSN-1](bug-DSN-1-repair-overloads-the-survivors.md). A sweep of seeds in the simulator found it, with links of 330 kB/s. It was not run on real processes. A return before the repair's start kept the limit, and so did the same load on limited CPUs.

**Cause.** The survivors carry more replicas than before, and their output is the source of every copy. Each receiver's window keeps a queue there, of 300 to 500 ms together. In the one collapse that was traced, a broker was then quarantined, and the goodput stayed low after the copies had ended.

**Failed attempt.** Steps of the refill every 10 s instead of 3 while brokers queue left 2 of 8 runs, and keep shards at two replicas for longer. A source that limits all of its backfills together was not tried.
