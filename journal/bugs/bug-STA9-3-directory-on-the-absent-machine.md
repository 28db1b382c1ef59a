# STA9-3: two of three data directories do not resume if one is on the absent broker's machine

- **State:** open
- **Test:** `TestShardsResumeWithADirectoryOnTheAbsentBrokersMachine` in `internal/catalog/control`
- **Known issue:** If two of three brokers start after a full stop, and one of them has moved to the absent broker's machine, every shard is unavailable, also after `recover`. Nothing is lost. Start a broker on a third machine.

An independent model tester found it, in 5 of 5 runs on real processes: after a shutdown, a power cut and a restore. A volume or a pod that moves can cause it, and so can a backup that is restored on the two remaining machines in another order. All 16 shards were unavailable after 45 s, `recover` reported 16 re-created shards and changed nothing, and the moved host did not exit at SIGTERM. With a third machine, the shards resumed in 1.3 s with all data. With the directory on a new machine instead, they resumed in 3 of 3 runs. bd582c56 has the bug too.

**Cause.** A new generation needs a full group, in which a vacant slot stands for the absent broker. `buildSlots` refuses that slot, since the broker's recorded machine is that of a live slot. The group stays short, and `planPlacement` skips the shard.
