# The cost of a session with every node

Every broker has a session with every node. Three things grew with that: the longest iteration of an idle broker, the catalog's `Plan` after the loss of a zone, and the idle packets.
[capacity.md](../docs/capacity.md#many-nodes-on-one-machine) has the results. This entry has each change's own part.

## The longest iteration

A probe ran the whole engine of one host on the simulated network, with the 4,000 sessions of 1,000 hosts and 16,384 shards, and timed each `Poll` by the thread's CPU clock for 4 s. It has no system calls.
Other work shared the machine, so the caches were cold. A row includes the earlier ones.

| Change | Exceeded 9 times per second | Once per second | Longest |
|---|---|---|---|
| None | 4.2 ms | 8.0 ms | 11.0 ms |
| The links' tick in stages, the trunks' plan and the scan of the send queues in parts, one replica's sweep per `Poll`, and two heartbeat rates; 2 runs | 0.22 and 0.29 ms | 0.48 and 0.64 ms | 1.1 and 1.6 ms |
| At most 32 trunks checked and 32 flushed per `Poll`; 3 runs | 0.20 to 0.25 ms | 0.31 to 0.46 ms | 0.9 to 1.1 ms |

The target of 0.5 ms holds for all but about one `Poll` in a few seconds. The stages that compare hosts still visit all 1,000 at once, since they need medians, and took up to 0.7 ms.

- **Stages, not slices of hosts.** Checking one slice of hosts per step would have given each verdict a mixture of ages. Stages keep the order of the old tick, and a cluster of a few dozen nodes still finishes in one `Poll`.
- **A long iteration sweeps more than one shard.** With one per `Poll`, 1,024 shards at 10 ms per iteration would take 10 s instead of 0.5, and trim no log meanwhile.
- **Medians over sessions use a sample of 128.** Reports and the gateways' checks use lists that change only with a session.
- **An unreachable broker's credit** read every shard's record, 20 times per second and broker. An index per table replaces that, and the sizes go only to its groups' members.

## `Plan` after the loss of a zone

The real controller with modeled reports, 4,000 brokers and 16,384 shards:

| Change | Mean `Plan` | Longest |
|---|---|---|
| None | 3.95 s | 5.8 s |
| One census of the reports per call, in which equal lists of unlinked brokers are read once | 34 ms | 0.49 s |
| Two early exits in the placement, with the same results | 30 ms | 0.34 s |

The longest call is the one placement, which now runs without the mutex that reports need. The census takes 6 ms (`BenchmarkLivenessAfterTheLossOfAZone`).
A partition of a zone whose brokers still reach the catalog has millions of truly broken links, and was not measured. `HeardBrokers` is still sent whole after a change.

## Idle cores

`dev --hosts 128 --cores 2 -- --spin off` on 32 cores, from 8 to 13 s after it was ready. Each row is one run, and includes the earlier ones.

| Change | Cores | Packets/s | Start |
|---|---|---|---|
| None; none with `GOMAXPROCS=1` | 16.6; 17.8 | 323,000; 381,000 | 30; 20 s |
| Two heartbeat rates, and a tick of 100 ms instead of 50 | 10.6 | 181,000 | 13 s |
| Paced announcements, and no ranking of callers while all brokers are linked | 10.2 | 168,000 | 20 s |
| No park within a burst of heartbeats | 9.6 | 177,000 | 13 s |
| `GOMAXPROCS=1` and fewer polls in `dev` | 10.5 | 195,000 | 11 s |
| Trunks from the start | 6.3 | 139,000 | 13 s |

Single runs differ by about a core, so only the first and the last change are certain gains. Before the last, the sessions were still moving into trunks during the measurement. On a busy machine with 40 hosts, the wait within a burst gave 1.71 and 1.38 cores against 1.46 and 1.44.

**Two rates.** Only members of one group need each other's failure within 350 ms. The others agree on a gateway's 500 ms and 1.3 s (`link/heartbeat_rate.go`). A host of two brokers then has up to 48 fast trunks at any size.
The other trunks' two packets per second remain quadratic, because a gateway must find a broken link to any leader within the 2 s.

- A timeout from each end's own table would end healthy sessions in every rebalance, so each heartbeat announces the next one's rate.
- That alone is not enough. The first fast heartbeat echoes a clock of up to 500 ms ago, which looks like a slow host.
- A delay of the whole network shows a second later at the slow rate, so the baseline uses only the watched hosts. The votes on a node's own health use all hosts: with three zones, half of the watched ones are in a lost zone.
- The cost: the tick of 100 ms finds a hung member up to 50 ms later, and a node with few groups learns of its own slow network as late as a gateway does.

## Starts that collapsed

| Case | Cause | Change |
|---|---|---|
| 256 hosts: 579,000 sessions ended with frames over 10 s old | Probably the announcements: each gateway sent each change of its unlinked brokers to all brokers, which is cubic | A budget per check. That cause was then no longer among the frequent ones, but the cluster still did not start |
| 128 hosts: 8,300 sessions moved into trunks over 30 s | The first nodes of all hosts join first, and a pair of single nodes gets a socket | A node knows that its host has more. With 40 hosts, 131 sessions moved |
| 940 gateways: `dev` crashed at the start | Probably the limit of 32,768 process IDs, at about 28 threads per process | `dev` gives each node one processor if they outnumber the CPUs |
| 940 gateways: 1.5 million sessions replaced | A dialer replaces a socket without a handshake after 1.3 s, without backoff, and the redials took the brokers' CPU time | `dev` starts them in batches. Gateways now [back off](redial.md) |

With 256 hosts of two nodes, 32 cores stayed saturated for the 70 s of the attempt, and sessions kept timing out. That was before trunks were used from the start, and was not tried again.

## Faults

The load was `verify --server` at 2,000 publishes/s, without will clients, and with MQTT clients only outside the lost zone. A node was killed, then a host, and then all processes of one of three zones were stopped with SIGSTOP.

- **128 hosts** passed. Sessions were still moving into trunks, and none of those caused an election in the 9 s before the first fault.
- **192 hosts** had no election without a fault, and lost no session between running nodes before the zone, and 14 after it. The zone's pause was not measured: by a mistake in the selection, all of the clients' gateways were in that zone.
- **60 brokers and 940 gateways** collapsed at the first kill, and did not recover in 35 s. All 32 cores were busy, running nodes lost 98,000 sessions in 6 s, and most of all ends were replacements by a redial.
  Probably the kill's routes and announcements used up the free cores, and the redials without backoff then sustained the overload. A fleet's brokers have cores of their own, but that was not tested.
  A backoff was not enough ([redial.md](redial.md)).

## Checks

An idle host under a packet limit recovered from short pauses and from one of 2 s, and a cluster from 3 s at a quarter of its packet rate; one run each.
Every simulator scenario ran for about 100 seeds before these changes and 80 after them, with other changes in between. Five scenarios failed in some seed before, and eight after.
Of the four new ones, `TestHostRestartsOnANetworkThatWasAlwaysDistant` fails 2 of 200 seeds before and 3 after. `TestThreeRandomBottlenecksInARow` (2.3 s, twice) and `TestFairlySharedCapOnOneBroker` (2.05 s, once) were not compared further.
`TestSlowReaderFromTheEarliestMessageLearnsWhatARuleHasExpired` failed 12 of 200 seeds, and none without the stagger of the time marks. That looked like a silent loss, but in all 12 the reader had
received both messages: it reads in the order of expiry, so the last shard could come before its pause. The test now publishes there after the stagger's range, and checks every message.
