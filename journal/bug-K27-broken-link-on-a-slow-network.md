# K27: a broken link on a slow network and a crash stop shards

- **State:** open
- **Test:** `TestBrokerCrashesAfterALinkHasBrokenOnASlowNetwork` in `internal/testing/sim`
- **Known issue:** If the link between two brokers breaks while their other round trips exceed 100 ms, and a third replica crashes within 30 s, the shard stops until that link works again. A replica for which no broker has room is not rebuilt.

From the project's earlier records. In the simulator, at a round trip of 140 ms, no topic of the shard accepted a publish 5 s after the crash. Nothing is lost. It was not run on real processes.

The two remaining replicas cannot reach each other, so they are no majority. The catalog would have replaced one of them after 2 s, but waits 30 s if slow links may explain the break.

**Tried:** the short delay regardless of round trips. The test's case then passed, as did the simulator's congestion, overload and slow-node scenarios at their default seeds. It was not kept. The long delay
exists because an overloaded fleet of 24 machines marked live brokers down ([repair-memory.md](repair-memory.md)), which the simulator evidently does not show, and no such fleet was available to check.
A crash within the short delay would still stop the shard; only a relay for replication between brokers would cover that.

A replica without room is a lack of memory, as in [K26](bug-K26-small-broker-falls-behind.md).
