# LIM-8: a host's return makes the busy survivors count as slow

- **State:** open
- **Test:** `TestReturnOfAHostKeepsThePauseLimitOfSaturatedSurvivors` in `internal/testing/sim`
- **Known issue:** If a killed host returns while the others carry hundreds of groups at 70 to 100% of their CPU time, the copies and the moves can overload them. Deliveries took up to 40 s in 2 of 3 runs, and up to 17 s in the simulator.

Found by an independent model tester, on real processes. Three hosts of one core had 800 groups and 9,000 phones, and delays grew to 33 and 43 s in 3 of 7 runs.

**Causes.**

1. The returned host is idle, so the survivors' own load made them slow and outliers. They quarantined each other, which caused retries, proxies and moves of feeds.
2. A degraded gateway moved all its services at once, whether or not another could take them. Each move repeats a join and a report per member and shard.
3. All snapshots went to the returned host at once. It became a voter and a commit point with a backlog of over 1 s.

**Partial fix.** Heartbeats say whether a node's event loop is full.

1. While most hosts are full, a full one that is not starved is slow only at 2 s more.
2. A gateway that is full of its own work [keeps its clients](../pacing-and-moves.md) while the others are full too (`TestGatewaysThatAreAllFullKeepTheirClients`).
3. While either end of a link is full, a catch-up that no quorum needs [has a window](../held-back-followers.md#a-host-that-returns).

`TestReturnOfAHostKeepsThePauseLimitOfBusySurvivors` passes with 1.3 to 1.6 ms of CPU time per KiB, at which the release paused for up to 16 s. Both tests now count every run, and not only those with a degraded survivor.

**What remains.** The expected failure has 2.1 to 2.4 ms per KiB, at which the survivors are 97 to 100% busy before the return. With every verdict turned off it still pauses for 4 to 16 s: the joint configurations and the transfers of leaderships are work too.
Between the two loads, one gateway can have all clients. It is then the only full one, and moves them all at once.

**On real processes,** the tester's script still failed in 2 of 3 runs at f4e8f2f7, which has the partial fix. Deliveries to services and to groups took 3.2 and 40 s, 32 and 37 s, and 0.3 and 0.8 s.
The machine was busy with other work, and those runs have no control and no logs. So the partial fix has shown no gain on real processes.
