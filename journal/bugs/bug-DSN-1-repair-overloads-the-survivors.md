# DSN-1: the repair of a lost zone overloads the survivors

- **State:** fixed
- **Test:** `TestRepairOfAZoneOverloadsNoSurvivor` in `internal/testing/sim`

Found by an independent model reviewer of the design, on real processes with capped CPUs. It showed in 3 of 3 runs, and in 0 of 2 controls.
It is the likely cause of UNL-36, the [million phones](../where-the-time-goes.md) whose services were delayed by 35 s.
UNL-35, the run with 3.4 million phones that did not recover, fits this loop together with [UNL-37](bug-UNL-37-watchdog-kills-starved-nodes.md) and [SAT-1](bug-SAT-1-shared-cpus-stay-saturated.md).
That is an estimate. Only `bench/workloads/real-phones.toml` on a fleet shows those two figures.

**Cause.** A zone is a third of the brokers, and only half count as a mass failure. So after 4 s, all its replicas go to the other zones, 640 shards per second (`catalog/control/targets.go`).
That adds half to each survivor's work, besides the copies. The placement checks memory and no other capacity. The zone's return copies everything again.

The backfill made it worse: it could always add half of the live bytes, kept 32 KiB in flight, and took the queue behind the snapshots for the network's round trip.

**The test** paused for 3.5 to 5.5 s in 6 of 6 seeds. `TestZoneOfBrokersIsLostAndReturnsWithoutAPause` adds the return, and paused for 15 and 29 s.

The test shortens the wait for a zone, since it would otherwise end before the repair, and requires that some shards were repaired. With the pacing disabled and the backfill's changes kept, it fails on the last of its six seeds.

**Fix and cost:** [repair-pacing.md](../repair-pacing.md). A lost zone is awaited for 30 s. Its repair and its return then go in small steps that wait for spare capacity, and the backfill yields further.
