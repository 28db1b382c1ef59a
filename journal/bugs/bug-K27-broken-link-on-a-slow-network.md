# K27: a broken link on a slow network and a crash stopped shards

- **State:** fixed
- **Test:** `TestBrokerCrashesAfterALinkHasBrokenOnASlowNetwork` in `internal/testing/sim`
- **Change:** A broken link between two brokers is repaired after 2 s also if the hosts are up to 400 ms apart. It needs both brokers upgraded and no `finalize`.

From the project's earlier records. In the simulator, at a round trip of 140 ms, a third replica crashed 10 s after the break, and no topic of the shard accepted a publish 5 s later. It was not run on real processes.

The catalog replaces one end of a broken link after 2 s, but waits 30 s if queues may explain the break. A broker took every round trip above 100 ms for a queue. It now subtracts the host's shortest round trip,
as the detection of congestion does. The test passes with 40 seeds.

An earlier attempt used the short delay regardless of round trips. It was not kept, because an overloaded fleet of 24 machines had marked live brokers down ([repair-memory.md](../repair-memory.md)). Hosts of one region have almost no distance, so
this fix leaves that case as it is.

Until its repair, a broken link still counts as one of the f failures, as the guarantees say. A replica without room is [K26](bug-K26-small-broker-falls-behind.md).
