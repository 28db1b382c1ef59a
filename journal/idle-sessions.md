# Idle sessions

Every broker has a session with every node, and each session had two heartbeats per second in each direction. Every route went to every gateway at once.
With 60 brokers and 940 gateways on 32 cores, that left too little CPU time for one failover ([SAT-1](bugs/bug-SAT-1-shared-cpus-stay-saturated.md)).

Only a client or a replica group waits for the detection of a failure. So a session is now idle while neither end has a client, and the ends share no group. `peer/link/idle.go` has the protocol.

## Where the time went

The probes were 30 brokers with 330 gateways, and 56 to 96 hosts, on six CPUs that other work shared. `perf` and counters of each frame type gave these causes. The changes were not measured singly at the full size.

| Cause | Change |
|---|---|
| A heartbeat costs about 70 µs, of which sending and reading it take about a third. Most of the rest is wake-ups | An idle session has one every 2.5 s. A broker's tick visits it every 500 ms |
| Each route and each list of unlinked brokers was a packet to every node | On an idle session they share the next heartbeat's packet |
| A withdrawn proxy offer went to all gateways: 86 frames per gateway and second after a zone's loss | Only to those that have it: 0.3, in the larger cluster |
| Every node redialed a dead broker three times per second, at about 0.7 ms each | Every 2.5 to 5 s, while nothing waits for the link |
| A stall of 175 ms moved all trunks to a sibling, and back | Idle trunks stay until the ring ends, after 1.3 s |
| A broker without its first table watched all others at 100 ms, while the starved catalog could not register it | It watches none |
| One commit per registration, and 0.5 ms of gob decoding per change on every broker | Shared commits and messages, and a decoder that is kept |
| Each quarantine revisited all shards on its node, 74,000 times in one failed start | Only that host's shards |

## Results

32 cores, three zones and 1,024 shards. `verify --server` sent 2,000 publishes/s through 24 gateways of all zones, without will clients. A node was killed, then a host if there were any, and then a zone got SIGSTOP.
Cores are those of the whole machine. The build also counted frames. Each value is one run, and the runs of a row are of different commits.

| Cluster | Idle cores | With the load | Peak after the kill | Longest pause, s |
|---|---|---|---|---|
| 60 brokers, 940 gateways | 6.8; 6.4 (14 before) | 10.6; 10.4 | 12.3; 11.9 | 1.12; 0.90 |
| 256 hosts of 2 nodes | 15.5; 12.8 (no start before) | 25; 20 | 28; 27 | 1.08; 1.00 |
| 60 and 940, a client on half of them | 11.1; 11.1 | 14.5; 14.8 | 17.6; 18.4 | 0.87; 0.94 |
| A client on all | 16.5; 17.7 | 19.7; 22.6 | Saturated | **14.6; 18.1** |
| The same, gateways at `nice` 10 | 14.2 | 17.5 | 22.7 | 0.99 |

Only the fourth row had violations. They include its pauses; whether there were other kinds was not recorded. The first run also resumed the zone, and needed 28 cores for 3 s.
An idle gateway of the first row receives 24 heartbeats per second instead of 120, and 14 routes per second in the 9 s after a kill.

With 4,000 simulated sessions, the links and trunks of a broker without clients exceeded 0.28 ms once per second, and took at most 0.46 and 2.9 ms in two runs of 20 node-seconds. The second longest was 0.45 ms. The other tiers were not included.

## What did not work

- **Routes in rounds** of up to 94 ms for gateways with clients (595556cc, since removed). They received 17 routes per second after the kill and 460 after the zone's loss, with and without rounds.
- **Idle sessions with the trunk's own timeout.** A replaced trunk was reset at once for its earlier silence, which ended sessions. The silence now counts from the end of the idle time.

## What stands in the way

- **The idle cost is still quadratic,** at a fifth of the heartbeats. A frame's age needs an echo within `wire.MaxLinkAge`, so a silent session would need a round trip before its first frame. A gateway with clients needs every link's heartbeats for the 2 s.
- **Brokers on saturated CPUs.** With 940 serving gateways a broker needs 14% of a core, and its fair share is 3% ([SAT-1](bugs/bug-SAT-1-shared-cpus-stay-saturated.md)).
- **Elections without a failed leader or a transfer.** The second runs had 15 beside 324 necessary ones after the zone's loss with 940 gateways, and 14 after the kill with 256 hosts, when some sessions between running nodes ended too. They were not traced.

**Cost.** A gateway without clients notices a silent broker after up to 4.5 s, so its `/readyz` fails later. By the timeouts, `recover` can be refused for about 9 s after a broker hangs.

## Checks

`TestSeedsOfALargeCluster` passed 1,000 seeds, and `TestClientsOfALostZoneMoveToAnIdleGateway` 200. 33 tests of links, health and failover ran 60 seeds, of which two stopped at a failing one ([leads](leads-open.md)).
An idle host under a packet limit recovered from short pauses and from a long one. A loaded cluster passed 3 s of a lower limit, but on six CPUs it stayed below that limit, so this shows little.
