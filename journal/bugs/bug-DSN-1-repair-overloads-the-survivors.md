# DSN-1: the repair of a lost zone overloads the survivors

- **State:** open
- **Test:** `TestRepairOfAZoneOverloadsNoSurvivor` in `internal/testing/sim`
- **Known issue:** If one of three zones dies while the brokers use 70% of their capacity, the repair overloads the others: deliveries pause for 10 to 25 s, and a quarter of the publishes are refused. With a million phones, 4.4 million publishes failed. With 3.4 million, an earlier build did not recover.

Found by an independent model reviewer of the design, on real processes with capped CPUs. It showed in 3 of 3 runs, and in 0 of 2 controls.
It is the likely cause of UNL-36, the [million phones](../where-the-time-goes.md) whose services were delayed by 35 s.
UNL-35, the run with 3.4 million phones that did not recover, fits this loop together with [UNL-37](bug-UNL-37-watchdog-kills-starved-nodes.md) and [SAT-1](bug-SAT-1-shared-cpus-stay-saturated.md).
That is an estimate. Only `bench/workloads/real-phones.toml` on a fleet shows those two figures.

**Cause.** A zone is a third of the brokers, and only half count as a mass failure. So after 4 s, all its replicas go to the other zones, 640 shards per second (`catalog/control/targets.go`).
That adds half to each survivor's work, besides the copies. The placement checks memory and no other capacity. The zone's return copies everything again.

**The test** pauses for 3.5 to 5.5 s in 6 of 6 seeds. Its control has no repair, and keeps the limit.

**Trials,** in the simulator. Holding the rebalance while links queue gained nothing, and a longer delay only postponed the collapse.
Moving a 32nd of the shards per second, and only after 3 s of fast links, kept the pause under 2 s. Shards then stay at two replicas without spare capacity, which `status` would have to say.

With that trial, the test's longest delivery took 0.7 s in six seeds.
