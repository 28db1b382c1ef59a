# Measuring the release

## The sixth version

This is the release after d4d5e483. The tables have each target that was set for it.

*Before* is the figure of d4d5e483 from which the target was set, often on another machine. **A commit in bold differs
from the release by only a few bug fixes.** Every other commit is an earlier one, and mostly the one that recorded the figure. *Busy*
means that the run shared its CPUs with other work. The link in a verdict leads to the method, and to the cause of a miss.

### The checks

The last change to the product is ee186450. It follows 5894a9d3, and changes only how `groups` counts a redelivered dead letter.

| Check | Commit | Result |
|---|---|---|
| [Records](release-record.md#the-release-candidates) of 30 minutes at f = 1 and f = 2 | 5894a9d3 | No loss, skip or reordering. **Not passed:** pauses of up to 3.9 s and a needless attempt remain, without a test |
| [The upgrade](upgrade-check.md) from d4d5e483, with a rollback and faults | 5894a9d3 | 12 of 12 checks pass |
| 100,000 new seeds of `TestSeeds`, from 52,000,000 on | 5894a9d3 | All pass, with 41 million acknowledged publishes and 4.2 million faults |
| [The reproduction scripts](release-scripts.md) | 5894a9d3 | 124 of 134 cases pass. That entry has the reason for each of the other ten |
| 200 seeds of each scenario after the last change to links | 30041ab0 | **Not done:** 36 tests ran with 25 seeds |
| Installation from an archive, from a Git URL and as an SDK | 00c565d1, and each run of CI | Passes |
| The README's `demo` as an ordinary user of a minimal Debian | 9e15019d | Passes |

### Speed

[docs/performance.md](../docs/performance.md) has the method, and the other products' figures.

| Target | Before | Result | Commit; runs | Verdict |
|---|---|---|---|---|
| 650,000 publishes/s on 6 cores with a p99 under 5 ms, or 2.4 times core NATS | 390,000; 1.4 times | 390,000, where d4d5e483 had 323,000 to 354,000; 1.6 to 2.0 times. Two later searches without a peer found 390,000 and 520,000 | **00c565d1**; 3. **88b18387**; 2 | [**Missed**](per-shard-cost.md#what-stands-in-the-way) |
| 1,300,000/s on a 32-core machine, of which the servers have 18 | 825,000 | 613,000 to 742,000, where d4d5e483 had 742,000 to 817,000 | **00c565d1**; 3 | [**Missed**](#the-machines) |
| A goodput of 1,000,000/s on 6 cores in an overload | 680,000 | 775,000 to 900,000, where d4d5e483 had 635,000 to 826,000 | **00c565d1**; 3 | [**Missed**](short-overload-queues.md#what-remains) |
| A light client in that overload waits for under 0.2 s, and no publish of it fails | | 49, 72 and 413 ms, where d4d5e483 had 0.5 to 2.3 s; none failed | **00c565d1**; 3 | [**Missed** in one run](bugs/bug-K53-light-clients-share-the-queues.md) |
| The same beside 48 unthrottled publishers on 2 cores, the case from which that target was set | Up to 2.8 s, with failures | 75 to 98 ms; none failed | **88b18387**; 3 | [Met](short-overload-queues.md) |
| The worst second of 5 minutes at 80% of the capacity, with expiry, has a p99 under 10 ms | 20 to 80 ms | 8.7 ms at 312,000/s, and 7.6 ms at 417,000/s | **88b18387**; 2 | [Met](../docs/performance.md#long-runs-worst_second) |
| One topic reaches 200,000 subscribers in 125 ms | 200 ms | 198 and 228 ms; servers that only copy bytes 170 and 178 | About 41f1ee7c; 2 | [**Missed**](per-shard-cost.md#the-fan-out) |
| All cities reach 4,500 phones per core in under 50 ms | 99 ms, on 10 cores | 64 to 71 ms on 3 cores, where d4d5e483 had 57 to 67 | **00c565d1**; 3 | [**Missed**](gateway-message-path.md#what-limits-a-fan-out) |
| 50,000 HTTP publishes/s per core | 18,000 to 25,000 | 50,900 to 58,200, busy | 00be759b; 3 | [Met](http-publish.md#the-cost-of-a-request) |
| 2,000 MQTT connects/s per core, with TLS and a token | 1,100 | 1,100 to 1,300 that take over a session; earlier 1,600 to 1,700 plain reconnects | About fe42c625; 3 | [**Missed**](handshakes.md#the-cost-of-a-connect) |
| 150,000 QoS 2 publishes/s on one connection | 75,000 | 160,000 to 219,000; 137,000 to 188,000 before the last change | 9ef0cdba; 3 | [Met](socket-rounds.md#acknowledgments-of-a-client-with-a-window) |
| The median at 1,500 publishes/s stays near 0.1 ms | 0.1 ms | 0.101, 0.103 and 0.127 ms; d4d5e483 0.091 to 0.105 | **00c565d1**; 3 | Met. The [p99](per-shard-cost.md#the-p99-at-low-load) was 0.03 to 0.04 ms higher in each round |
| Small topics stay under 5 ms beside messages of 1 MiB at 10 Gbit/s | | Not measured with a link per host. 2.2 to 2.3 ms on loopback; 4.8 and 9.5 ms with one such link for all, busy | b4c93a93; 3 and 2 | [**Not shown**](bugs/bug-K54-large-payloads-delay-small-topics.md) |
| The capacity with five replicas is published | | 241,000 to 292,000/s on 6 cores | **00c565d1**; 3 | Done |

#### The machines

48ff229d had been published with 472,000/s on 6 cores and 989,000 on 18, which is far above the table. So the two
commits first alternated on one machine, with `backend.toml` on 6 cores for 6 s. They do not differ:

| p99, ms | 450,000/s | 499,000/s |
|---|---|---|
| 00c565d1 | 5.3, 6.7, 6.2 | 6.3 |
| 48ff229d | 5.9, 6.5, 5.0 | 6.6 |

The machines do. Unchanged products lost 9 to 25% between the two series, whose medians these are:

| Thousand publishes/s | 6 cores, beside 48ff229d | Beside 00c565d1 | 18 cores, beside 48ff229d | Beside 00c565d1 |
|---|---|---|---|---|
| Hivelane | 472 | 390 | 989 | 742 |
| d4d5e483 | 390 | 323 | 900 | 817 |
| c4897ce | 293 | 241 | 676 | 508 |
| Core NATS | 292 | 219 | 300 | 273 |

On 18 cores, the hypervisor stopped a virtual CPU for 12 to 53 ms in every run of 00c565d1 that failed.
Since d4d5e483 had carried more there, the builds then alternated at 817,000/s on two further machines. Cells have the
p99 in ms, and the steal time in parentheses. Every run was correct.

| Build | The first machine | The second |
|---|---|---|
| 88b18387 | 130 (11%), 147 (8%), 37 (3%), 29 (3%) | 156 (13%), 169 (15%), 11 (2%), 42 (9%) |
| d4d5e483 | 69 (5%), 18 (2%), 14 (1%), 22 (2%) | 1,074 (39%), 23 (1%), 41 (3%), 2,198 (52%) |
| 48ff229d | Not run | 235 (21%), 153 (10%), 252 (5%), 13 (1%) |

The p99 mostly follows the steal time, so those runs decided nothing. 5894a9d3 and d4d5e483 then ran in eight pairs at
742,000/s on a quiet machine, and in eight at 900,000/s on a noisier one. **They show no regression on 18 cores.** At each
load, 5894a9d3 had the lower p50 in six pairs, and the lower p99 in four.

```sh
bin/hivelane-bench run bench/workloads/backend.toml --hivelane-binary=BINARY --server-cores=18 --hosts=3 \
  --warmup-s=2 --duration-s=5 --drain-s=5 --scale=0.495 # 0.6 for 900,000/s
```

The tables have all runs, and each was correct. A cell has the p50 and the p99 in ms, the servers' CPU time per publish in
µs, and their steal time in percent. In the order, N is 5894a9d3, P is d4d5e483, and O is N with `--save off`.

| Order at 742,000/s | 5894a9d3 | d4d5e483 | 5894a9d3 with `--save off` |
|---|---|---|---|
| NPO | 1.55, 3.88, 23.97, 0.57 | 1.48, 3.69, 24.03, 0.30 | 1.38, 4.00, 24.02, 0.33 |
| OPN | 1.84, 5.18, 24.06, 0.19 | 1.39, 3.03, 24.07, 0.07 | 1.47, 5.41, 23.97, 0.57 |
| ONP | 1.30, 2.65, 24.10, 0.12 | 1.41, 2.69, 24.12, 0.02 | 1.32, 2.54, 24.10, 0.10 |
| PNO | 1.21, 2.39, 24.09, 0.01 | 1.30, 3.06, 24.10, 0.04 | 1.13, 2.23, 24.11, 0.01 |
| NOP | 1.27, 2.59, 24.11, 0.02 | 1.28, 2.54, 24.13, 0.01 | 1.28, 2.54, 24.12, 0.00 |
| PON | 1.20, 2.64, 24.11, 0.01 | 1.29, 3.03, 24.09, 0.01 | 1.28, 2.79, 24.10, 0.02 |
| NPO | 1.20, 2.77, 24.12, 0.01 | 1.39, 3.01, 24.12, 0.03 | 1.29, 2.70, 24.14, 0.00 |
| OPN | 1.19, 2.67, 24.13, 0.01 | 1.23, 2.39, 24.12, 0.01 | 1.23, 2.46, 24.13, 0.04 |
| Median p50 and p99 | 1.2, 2.7 | 1.3, 3.0 | 1.3, 2.6 |

| Order at 900,000/s | 5894a9d3 | d4d5e483 |
|---|---|---|
| PN | 2.24, 13.4, 19.52, 1.69 | 2.49, 9.37, 19.63, 1.24 |
| NP | 9.24, 146, 16.51, 15.4 | 2.67, 42.2, 19.36, 2.57 |
| PN | 2.07, 6.29, 19.71, 0.76 | 2.42, 7.27, 19.73, 0.63 |
| NP | 2.23, 50.6, 19.50, 2.06 | 2.21, 5.64, 19.78, 0.34 |
| PN | 2.02, 5.67, 19.76, 0.48 | 2.41, 22.0, 19.56, 1.39 |
| NP | 1.97, 7.01, 19.72, 0.70 | 2.21, 6.42, 19.80, 0.33 |
| PN | 1.84, 4.29, 19.83, 0.22 | 2.16, 5.57, 19.84, 0.19 |
| NP | 2.02, 5.24, 19.73, 0.52 | 2.39, 8.13, 19.77, 0.38 |
| Median p50 and p99 | 2.0, 6.7 | 2.4, 7.7 |

- They show no gain in the p99 either, and no cost of the saves. A difference of about 10% would be within the noise.
- The CPU time cannot distinguish the builds: the servers' cores never idle, so it is about 18 cores divided by the load.
- At 900,000/s, the generator's cores were saturated too.
- 5894a9d3 had more steal time in seven of the pairs at 900,000/s, as 88b18387 had in all four of the first machine.
  The cause is unknown, so these runs do not exclude that it does worse on a contended host.

Three rounds of `six_cores` on another machine, without c4897ce and NATS, gave 5894a9d3 1.2 to 1.3 times the capacity of
d4d5e483, which ran second in each. Cells have each run's load in thousand publishes/s and its p99 in ms. Passes are bold.

| Build | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| 5894a9d3 | 472: 12; **429: 4.9** | 472: 292, with 13% of steal time; **429: 3.8** | **472: 4.6**; 520: 6.2 |
| d4d5e483 | 390: 5.9; 354: 6.3; **322: 4.1** | 390: 5.1; **354: 4.0** | 390: 6.1; **354: 4.1** |

The reads of retained messages and of a history were also slower than at 48ff229d, by 16 and 34% in the median. Those
two series ran on different machines, and did not alternate.

### Wildcards

All runs were busy, and had no shard key except in the last row.

| Target | Before | Result | Commit; runs | Verdict |
|---|---|---|---|---|
| A kill among 9,000 sessions pauses other topics for under 1 s, with no refusal | 11 to 39 s | 0.08 to 0.32 s | fd89fed7; 4 | [Met](bugs/bug-REG-1-handshake-share-feeds-itself.md), after a regression to 20 s was fixed |
| A kill among 3,000 sessions pauses those for under 2 s | 10 to 21 s | 0.9 to 1.3 s | d8674b46; 3 | [Met](wildcards.md) |
| 100 sessions resume after a million other messages in under 0.3 s | 10 s | 0.05 to 0.09 s | d8674b46; 3 | [Met](wildcards.md) |
| The others' p99 stays under 5 ms meanwhile | 52 ms | 1.1, 3.0, 3.5 and 5.7 ms | d8674b46; 4 | [**Missed** in one run](wildcards.md#the-problem) |
| At ten times the limit, the surplus is refused, and a kill pauses for under 2 s | A collapse | Refused with the remedy. Other topics 0.43 to 0.89 s; the dead node's sessions 4.5 to 5.4 s | d8674b46; 4 | [**Missed** for those sessions](wildcards.md#limits) |
| With a key, 100,000 sessions cost at most twice what exact topics do | Impossible | CPU time of connects 1.1 times, resumes 1.2, memory 1.2, a kill's pause 1.4; a first SUBSCRIBE's latency 2.4 | 50e59b3c; 3 | [Met, but **missed** for that latency](shard-keys.md#measurements) |

### Real phones

| Target | Before | Result | Commit; runs | Verdict |
|---|---|---|---|---|
| Three million sessions cause 3,000 log entries/s while idle, and 50,000 with a delivery per 10 s | 414,000; 658,000 | 670; 46,300, scaled from a simulation of 26 sessions | After 41f1ee7c; 1 | [Met](mqtt-holds.md#measurements) |
| Services pause for under 0.5 s while a dead host's phones reconnect | 2.1 to 4.8 s | 15 to 17 ms in a process of their own, with a CPU per host; 0.11 to 0.63 s on shared CPUs. 0.6 to 3.3 s in the original script, where they share a process with the phones | About fe42c625; 3 each | Met with their own CPUs; [**missed** otherwise](handshakes.md#the-order-in-which-a-dead-nodes-connections-end) |
| No delayed will is published for a phone in a handshake backlog | Thousands | None in the storm script. Three when 13,400 phones moved behind the balancer, and 1,816 on the fleet | fe42c625; 2 and 1. **00c565d1**; 1 | Met in the script; [**missed** otherwise](bugs/bug-PHO-14-will-during-another-gateways-backlog.md) |
| The kill of a 10 GB node pauses MQTT clients for under 1.5 s | 2.8 s | 1.32 s, with 9 GB | fe42c625; 2 | Met at that size |
| A listening phone leaves a silent gateway in under 2 s behind the balancer | 30 to 58 s | 1.6 to 1.7 s for 50 phones; 13 s for 13,400 that move to four full cores | f1d7487e and 41f1ee7c; 5. fe42c625; 1 | Met for few; [**missed** for many](load-balancer.md#at-the-hosts-full-load). A delayed gateway was not measured |
| The balancer has no false detection at full load | | None, with 40,000 to 74,000 connections on 6 cores | About fe42c625; 5 | [Met](load-balancer.md#at-the-hosts-full-load) |
| `real-phones.toml` passes at scale 0.075 on 20 cores | Not possible | 0.055 passed one run of three, and 0.0625 failed its one | fe42c625; 3. 41f1ee7c; 1 | [**Missed**](real-phones.md#where-the-time-goes) |
| 20,000 seeds with MQTT clients pass | | They did, after two had failed and were fixed | fb120786; 1 | Met |
| The simulator finds ten recorded MQTT bugs when their fixes are undone | | 20 of 35 | ad244725; 1 | [Met](mqtt-simulator.md) |
| `mqtt.connection` is no longer one type | 246 methods | 42 methods and no boolean; 700 more lines in the package | When it was split | [Met](mqtt-connection-parts.md) |

### Consumer groups

The runs at e6548c83 were busy. [earlier-figures](earlier-figures.md#consumer-groups) has their commands.

| Target | Before | Result | Commit; runs | Verdict |
|---|---|---|---|---|
| A node's kill pauses 200 groups for at most 0.5 s | 6 to 12 s | 0.23 to 0.36 s | e6548c83; 3 | Met |
| It pauses 1,000 groups for at most 2 s | Not run | 0.62 to 1.1 s at 8,000 deliveries/s | e6548c83; 3 | Met |
| The same at 40,000 deliveries/s, which nearly fill the three CPUs | Not run | 1.1 to 2.4 s; later 2.0 and 2.5 s, busy | 582e50a9; 6. fd89fed7; 2 | [**Missed**](many-groups.md#what-stands-in-the-way) |
| A worker that dies with its gateway is replaced in under 2 s | 3.5 s | 1.4 to 1.7 s | e6548c83; 3 | Met |
| With 200 trips/s and calls of 5 s, the p99 of the wait is under 50 ms, also in a deploy | 22 s | 5.2 to 6.5 ms; 8.1 to 10 ms | e6548c83; 3 each | Met |
| A retry after 15 s delays no other topic | Its shard waits | A p99 of 5.1 to 7.0 ms | e6548c83; 3 | Met |
| An MQTT member gets 100 calls at a time | 26 in 19 s | 100 | fd89fed7; 1 | [Met](release-scripts.md) |
| 120 busy groups cause under 2,000 log entries/s | Up to 246,000 | 1,890 to 1,900 | e6548c83; 3 | Met |
| One member handles 500,000 messages/s | 72,000 to 97,000 | 486,000, 503,000 and 541,000; eight further runs 402,000 to 600,000 | e6548c83; 3 | [**Missed** in some runs](group-coordinator.md#measurements) |

### Saved state

[saved-state](saved-state.md) has all of these, and the losses that the independent tests found and that were fixed.

| Target | Result | Commit; runs | Verdict |
|---|---|---|---|
| A shutdown loses nothing, also twice in a window and with a host that never returns | No loss in 1,000 seeds, or in the shutdowns of [the record](release-record.md) | Seeds before 098370e4; the record at 41f1ee7c and 89c65988 | Met |
| Publishes work within 10 s of the start, plus the time to read the files | 1.3 and 1.8 s; 6.4 s with a host absent. Busy | Before 098370e4; 1 each | Met |
| After a power cut, the state is at most 15 s old, and with `--save all` the messages too. Each loss has a notice, no position is used twice, and purges stay | At most 5.4 s, and no violation, on three virtual machines | Before 098370e4; 12 cuts | Met |
| A slow, full, failing, corrupt or rolled-back disk affects no delivery, and serves nothing wrong | No violation | Before 098370e4; 800 seeds | Met |
| A restore from a backup is documented, and readers are told of the gap | Checked by an independent test | Before 098370e4 | Met, with [ADM-3d](bugs/bug-ADM-3d-rollback-without-a-witness.md) open |
| At capacity, the default's p99 is within 10% of `--save off` | `backend.toml`: 2.8 to 4.3 ms against 4.0 to 4.3 | 9f7186df; 3 | Met there. [**Not shown** with a large state](saved-state.md#a-large-state), and **missed** [at low load](per-shard-cost.md#the-p99-at-low-load) |
| The p99 of `--save all` is published | 9.5 to 15 ms against 3.3 to 4.2 | Before 098370e4; 3 | Done |

### New interfaces

| Target | Before | Result | Commit; runs | Verdict |
|---|---|---|---|---|
| 250,000 conditional publishes/s on 6 cores | JetStream 63,000 | 494,000 to 547,000 | **88b18387**; 3 | [Met](conditional-publish.md) |
| 250,000 reads/s of retained messages on 6 cores | 600; JetStream 89,000 | 856,000 to 966,000 | **88b18387**; 3 | [Met](conditional-publish.md) |
| Each version has one successor, and reads are linearizable | Two winners in 300 of 300 races | No failure; each of three mutations is found | Before 098370e4; 500 seeds | [Met](linearizability.md) |
| A history streams in bounded memory | No such call | 33 MB for a million messages | 00be759b; 3 | [Met](history-and-events.md) |
| At 64 kbit/s and 60 locations/s, locations and events are under 1 s old | 11 s | At most 0.30 s with one location topic | f962fd30; 1 per client | [Met](latest-only.md#measurements) |
| The same with the locations on 60 topics | | Events at most 0.6 s, and locations 2.6 s | ff8d4ebc; 6 | [**Missed** for locations](latest-only.md#sixty-topics-on-one-slow-link) |
| `EventSource` resumes on another gateway without a gap | No such interface | Chromium does, through two kills | A test in CI | [Met](history-and-events.md) |

### Large clusters

[docs/capacity.md](../docs/capacity.md) has the fleets' figures.

| Target | Before | Result | Commit; runs | Verdict |
|---|---|---|---|---|
| The longest `Poll` of an idle broker with 4,000 sessions takes 0.5 ms | 5 to 9 ms | 0.9 to 1.1 ms, busy; later 0.46 and 2.9 ms for the links alone | 6aedd96d; 3. bff15386; 2 | [**Missed**](idle-cost.md#the-longest-iteration) by about one `Poll` in a few seconds |
| `Plan` takes 0.1 s after a zone's loss, with 4,000 brokers | 3.7 s | 30 ms on average, and 0.34 s for the one new placement | 6aedd96d; 1 | [Met, but **missed** for that call](idle-cost.md#plan-after-the-loss-of-a-zone), which blocks no report |
| 128 idle hosts use 9 cores | 18 | 6.3 | 6aedd96d; 1 | [Met](idle-cost.md#idle-cores) |
| 256 hosts, and 1,000 nodes, have no violation and a pause under 2 s under faults | Not run | 0.90 to 1.12 s; 15 and 18 s with a client on each of 940 gateways | bff15386; 2 each | Met, but [**missed** with those clients](bugs/bug-SAT-1-shared-cpus-stay-saturated.md) |
| They have no false election | Not run | 14 and 15 untraced elections in the second runs | bff15386; 2 each | [**Missed**](idle-sessions.md#what-stands-in-the-way) |
| A host that is short of CPU time as the load rises pauses for under 2 s | 2.8 s | 0.1 to 1.5 s | fe7480e5; 10 | [Met](bugs/bug-K35-slow-host-passes-for-overload.md) |
| A catalog with slow disks elects a leader in under 5 s | 16 s | 2.6 to 4.2 s, within one process | fe7480e5; 12 | [Met](bugs/bug-ADM-9b-long-election-on-slow-disks.md), unless a change is in flight |
| A million real phones and 120 groups stay correct, and recover from the loss of a broker's host, a gateway's host and a zone | Not run | No loss, and no false or missing will. Services paused for up to 15 s and phones for 38 s, and 4.4 million publishes failed around the zone's loss | **00c565d1**; 1 | Met, but the pause limit of 2 s was [**missed**](../docs/capacity.md#faults) |
| The whole peak, with 3.4 million real phones | Not run | No recovery from the loss of a zone. Not measured since the fixes | d85690fd; 1 | [**Missed**](catalog-overload.md) |

### The manual

| Target | Before | Result | Verdict |
|---|---|---|---|
| The README has at most 6 KB | | 5.4 KB | Met |
| The concepts have about 1,500 words | No such page | 1,600 | Met |
| The manual has 35,000 words | 48,000 | About 45,000 | [**Missed**](manual.md) |
| The product's command does not import `internal/testing` | It did | It does not | Met |
| A newcomer sets up a secured cluster and builds the ride in two languages | | A model did so once, at e5258069 | [Met](newcomer-test.md) |

## The fourth version

Product code: b7d5f47. `docs/performance.md` and `docs/capacity.md` have the methods and each figure's commit, and `promise-check.md` the independent check.
The large fleets ran before admission and the slow-host verdict were replaced; only one run on 24 hosts followed.

### Known faults

No run lost or reordered an acknowledged message within f.

| Area | Fault |
|---|---|
| Overload | **A host that is starved when the load starts passes for an overload.** In the only run of dc16ca5 on 24 hosts, all gateways throttled: p99 575 ms, a pause of 3.9 s and 182,993 refusals. A regression is not excluded (`fleet.md`) |
| | Phones at twice the capacity lose nothing, but wait for up to 8 s, services for 13 s at the onset, and MQTT phones for 23 s |
| | A new delay above 300 ms together with a rise of the demand paces phones for about a minute, and on an outlier for as long as the delay |
| | `overload_recovery` had 5,835 refusals 10 to 15 s after the peak on dc16ca5. The failure was intermittent, so 1ec3786 is not proven to fix it |
| | A light client's p99 is 0.6 to 1 s beside a much slower host, or after a slow rise of the load |
| | Under a lasting cap far below the load, with a restart, topics pause for 35 to 68 s, and 63 shards were moving. At 8 Mbit/s the catalog had no leader |
| Pauses above 2 s | 2.32 s once in 224 pairs of faults at f = 2 on dc16ca5: a delayed gateway host and a kill. c039ee2 fixes the likely cause; the case was not repeated |
| | 3.4 and 4.3 s at the whole peak, and 5.5 s after the loss of a zone. Likely causes are fixed (`fleet.md`), but those fleets did not run again |
| | Not measured: MQTT clients and listening phones on a delayed gateway wait for about twice the delay, and one publishing phone in nine needs over 2 s to leave a silent zone |
| | One service fell 23 s behind after its round trip jumped to 360 ms, probably because of TCP |
| | 22.7 s in one of six runs of `clone-partition`, which also lost messages without a notice. That is beyond f and unsupported, but the suspected cause of the pause, a move to an isolated gateway, might occur within f |
| Simulator | The lost zone with 200 ms of jitter exceeds its 3 s in 14 of 200 seeds, with up to 4.9 s; 37a9552 had 5 of 110 (`slow-host-pauses.md`) |
| | Three slow brokers in a row pause for 2.0 to 4.8 s in about 1% of the seeds |
| | Seed 9156810 of `TestSeeds` pauses for 2.7 s at b7d5f47; not traced |
| Monitoring | The first overview after 5 s without one waits for the replacement of a hung catalog leader |

These limits are deliberate, or lie outside of the server:

| Limit | Reason |
|---|---|
| A group outlives its last MQTT session, unlike in MQTT 5, so one of three checks of `shared_semantics` fails | 4feb343 promises the position, and a deploy would lose messages (`group-operations.md`) |
| Five crashes with one valid message make it a dead letter. A drain that times out repeats the running call | Neither can be told from a bad message or a hung handler (`group-delivery.md`) |
| A filter's notice for purged messages can precede older messages of other topics. An evicted group gets a notice, and can get older messages where it had acknowledged none | Exactness needs memory per removed message (`retention-rules.md`), or for each abandoned lease |
| After a broken connection, Paho can store a QoS 2 publish twice, and libmosquitto can lose or repeat a delivery | Faults of those libraries (`mqtt-redelivery.md`) |
| The pause after a kill is 68 ms, against 46 at 4feb343 | The process that held a killed broker's memory is gone (`stalls.md`) |

### Targets

| Target | Result |
|---|---|
| Version numbers; upgrade and rollback from 4feb343 | Met, in CI and in the independent check |
| The known losses, wrong answers and leaks of 4feb343; its seven failing seeds | Met |
| Groups: outages, drains, packet sizes, isolation, gap notices, abandoned groups | Met, with the limits above |
| Groups: 80% of a checkpoint's rate; 500 ms after a kill; 200 ms after a join | Met: 0.96 to 1.00 times on reserved cores (0.64 and 0.92 on saturated ones); 0.11 s; 0.33 to 0.45 s with 0.4 s in flight |
| Groups: 512 members on 400 gateways; idle cost; 900 joins | Met with 400 processes on one machine, where the joins took 35 s; **idle cost missed:** 2.06 and 2.08 times the filters; 22 ms |
| 1,500,000/s on 24 hosts, p99 at most 150 ms in three runs | **Not shown for the final code:** see the first fault. Earlier commits met it on two fleets, with 81, 81 and 92 ms, and 76, 80 and 56 ms. Both had more load machines than the collapsing runs of 4feb343 (`fleet.md`) |
| Twice the capacity for 30 s: 90% goodput, nothing unknown | Services, with the earlier admission: the goodput on two of three fleets, with 0, 1 and 131 unknown outcomes. Phones: met in two runs on a small fleet, with the latencies above |
| An idle host of 24: 1,500 segments/s and 0.15 cores | **Missed:** 2,400 and 0.24, from 5,700 and 0.44. It sends 440 packets/s; the other segments are the tunnel's |
| An idle broker's host in the peak's fleet: 5,000 and 0.5 | **Segments missed:** 8,000 (2,100 packets) and 0.18, among 288 hosts of 2 nodes |
| The storm and collapse scripts, short and long triggers | Met (`trunks.md` has one failure before the last fix) |
| The four properties in the simulator | Met; a light phone's p99 is about 410 ms |
| Admission costs under 3% with CPU steal | Met in goodput: 248,000 to 264,000/s, against 203,000 to 231,000 without it. With the present admission, its script passed ten of eleven runs |
| No refusal during a repair; a cut-off, capped or starved host within 2 s; a hung node within 2 s | Met: none; 0.6 to 2.0 s; 1.8 s |
| Repair at 70% of the free network | Met: about 190 MB/s. A full window of 14.5 GB took 20 s to repair, and 37 s to copy back |
| The 1 s link stall | Not seen in 1,444 faults; its cause is unknown |
| Clearly fewer than 25 reactions and six estimators | **Missed:** 28 and four. Of the nine rows fewer than at 37a9552, about half are mechanisms that were only grouped |
| On the fleet, twice 4feb343 and 3 times NATS at a p99 of 100 ms | **Missed:** 1.3 and 2 times. The tunnel of the slowest VM is the limit; Hivelane uses 2.4 of 8 cores |
| p50 at most 1.5 times NATS | **Missed:** 1.7 and 2.2 times, over five hops against three |
| 1,500 B per publish, and 1,000 with JSON; 25 µs; 6 segments for phones | **Missed:** 1,700 and 1,230 B; 34 to 38 µs, or 27 at 2,250,000/s; 9.7 segments, which are 2.4 packets |
| One machine: 1.3 times on 6 cores, 1.2 times on 18, 3 times NATS | **Missed:** 1.0, 0.91 and 2.99 times; the last rose only because NATS ran slower. Every listed option was built, and only short frames were kept (`cost-per-publish.md`) |
| A preempted core under 5 ms | Met: 1.7 ms, from 14 |
| MQTT phones with TLS pass three of three | Met: the surge had 32, 36 and 37 ms, against 36, 43 and 27 for 4feb343 |
| `backend.toml` on 32 hosts: p99 at most 50 ms and 1.5 times the floor | **Missed:** 101 ms. The floor has 11 ms at a host's rate, and 181 ms at its bytes |
| 85% of linear from 8 to 32 hosts | Met at a fixed load: each carried 62,500/s per host under 100 ms. Their limits were not searched |
| The whole peak, dispatch p99 at most 250 ms | Met twice: 208 and 178 ms, on VMs of 4 cores |
| `failover.toml`: nothing fails, and no pause above 2 s | Nothing failed at 55%. The pause was met for single hosts there, and for a zone only at 16%. With the present reconnect, a zone of 6 + 6 VMs paused for 0.5 to 1.5 s, at up to 157% of the peak's load per gateway |
| Half of 7.6 packets and 91 µs per publish | Packets met: 3.2. **CPU time missed:** 81 µs |
| 100,000 new seeds, and 100 per scenario, without a failure | 20,000 new seeds passed on dc16ca5; a run of 100,000 on b7d5f47 was stopped unfinished, after seed 9156810 had failed with a pause of 2.7 s. **The scenarios missed:** see the faults above |
| Deployments that have been run | The unit on emulated machines, and the image's entry point. Neither Docker nor Kubernetes |

The remaining sections are of earlier versions. `bench/figures/measure` made their runs. Latencies are in ms, and every Hivelane run was correct.

## The rounds of a6e4b8c

`bench/figures/measure hosts services peak`, three times on one 32-core AMD EPYC VM; `docs/performance.md` has the medians. *previous* is bc64e2f, and *host* is the longest pause
of the benchmark's probe. The VM's CPUs waited 964, 103 and 2 s for the host's during the three rounds, so the first round and the start of the second mostly describe the host.
Unlike in the series below, the VM's memory was not written beforehand, apart from the benchmark's own reserve.

```text
Round 1
hivelane backend 0.6: correct 828k/s p50 206 p99 3741 pause 6295 host 95 steal 24%
previous backend 0.6: correct 905k/s p50 40 p99 512 pause 952 host 68 steal 26%
previous backend 0.42: correct 628k/s p50 9.6 p99 117 pause 355 host 42 steal 15%
nats backend 0.29: INCORRECT 435k/s p50 4.2 p99 176 pause 1442 host 31 steal 12%
hivelane backend 0.26: correct 390k/s p50 2.7 p99 8.1 pause 103 host 0 steal 0%
previous backend 0.26: correct 390k/s p50 3.1 p99 8.9 pause 63 host 7.4 steal 1%
nats backend 0.18: correct 270k/s p50 2.3 p99 15 pause 111 host 6.8 steal 1%
hivelane peak 0.1: correct 151k/s p50 40 p99 600 surge 261 pause 1227 host 69 steal 22%
previous peak 0.1: correct 150k/s p50 9.4 p99 127 surge 95 pause 438 host 65 steal 12%
hivelane peak 0.055 MQTT, QoS 1, TLS: correct 82k/s p50 5 p99 216 surge 113 pause 607 host 192 steal 10%
hivelane hot-overload 1: correct 10k/s p50 129 p99 1.3 surge 327 pause 459 host 12 steal 1%

Round 2
hivelane backend 0.6: correct 909k/s p50 9.3 p99 153 pause 901 host 53 steal 9%
previous backend 0.6: correct 906k/s p50 7 p99 583 pause 1415 host 62 steal 8%
previous backend 0.42: passed 630k/s p50 2.1 p99 3.6 pause 18 host 5.2 steal 0%
nats backend 0.29: correct 435k/s p50 1.3 p99 19 pause 78 host 10 steal 0%
hivelane backend 0.26: passed 390k/s p50 1.4 p99 2.7 pause 10 host 0 steal 0%
previous backend 0.26: passed 390k/s p50 1.5 p99 2.7 pause 9.5 host 0 steal 0%
nats backend 0.18: passed 270k/s p50 0.75 p99 3.7 pause 41 host 5.9 steal 0%
hivelane peak 0.1: passed 150k/s p50 0.393 p99 0.954 surge 27 pause 43 host 0 steal 0%
previous peak 0.1: passed 150k/s p50 0.766 p99 1.9 surge 27 pause 302 host 5.3 steal 0%
hivelane peak 0.055 MQTT, QoS 1, TLS: correct 82k/s p50 0.696 p99 1.7 surge 64 pause 98 host 0 steal 0%
hivelane hot-overload 1: correct 10k/s p50 92 p99 0.322 surge 242 pause 312 host 0 steal 0%

Round 3
hivelane backend 0.6: passed 900k/s p50 1.9 p99 4 pause 36 host 20 steal 0%
previous backend 0.6: correct 900k/s p50 3.3 p99 5.6 pause 31 host 5.2 steal 0%
previous backend 0.42: passed 630k/s p50 2.1 p99 3.7 pause 15 host 5.1 steal 0%
nats backend 0.29: correct 435k/s p50 1.3 p99 15 pause 57 host 10 steal 0%
hivelane backend 0.26: passed 390k/s p50 1.5 p99 2.8 pause 12 host 0 steal 0%
previous backend 0.26: passed 390k/s p50 1.4 p99 2.5 pause 11 host 5.1 steal 0%
nats backend 0.18: passed 270k/s p50 0.659 p99 4 pause 64 host 7.2 steal 0%
hivelane peak 0.1: passed 150k/s p50 0.336 p99 0.852 surge 27 pause 43 host 0 steal 0%
previous peak 0.1: passed 150k/s p50 0.774 p99 2.5 surge 28 pause 58 host 5.6 steal 0%
hivelane peak 0.055 MQTT, QoS 1, TLS: correct 82k/s p50 0.627 p99 20 surge 32 pause 212 host 43 steal 0%
hivelane hot-overload 1: correct 10k/s p50 102 p99 0.324 surge 236 pause 306 host 0 steal 0%
```

In the first round, a6e4b8c had a higher p99 than bc64e2f in both pairs with heavy steal time, and in the second round a lower one. Whether lanes suffer more from a stolen core was not examined.

## Earlier series

The next three sections are the previous release's other series, as p99. 539938e differs from dae4ebb in one condition of the reply to a backfill request.

## Services, at 539938e

| `backend.toml`, 6 cores | Publishes/s | A fresh VM | A fresh VM after 96 GiB had been written once |
|---|---|---|---|
| Hivelane | 390,000 | 1,988, 3.6, 18 | 5.5, 3.3, 4.8 |
| | 450,000 | 346, 4.4, 6.9 | 4.7, 5.3, 4.6 |
| Baseline | 390,000 | 1,669, 5.2, 659 | 8.4, 5.9, 5.0 |
| | 450,000 | 3,037, 11, 12 | 15, 11, 18 |
| Core NATS | 240,000 | 4.4, 3.9, 12 | 4.8, 3.0, 3.9 |
| | 285,000 | 1,418, 5.8, 6.7 | 5.1, 5.3, 3.9 |
| | 330,000 | 910, 7.5, 11 | 9.5, 7.2, 6.5 |
| JetStream | 15,000 | 37, 11, 4.0 | 13, 8.2, 11 |
| Hivelane, 5 replicas | 270,000 | 2,298, 28, 4.4 | 3.4, 3.9, 4.6 |
| Hivelane, 12 cores | 570,000 | 684, 14, 4.8 | 4.2, 4.5, 5.2 |
| Hivelane, 18 cores | 630,000 | 56, 48, 5.2 | 4.4, 6.1, 4.6 |

The first series had stalls of seconds without steal time, in NATS too. They did not recur once the memory had been written, which points to
the hypervisor's first mapping of pages. The two series ran on different VMs, so that is not proved.

## Capacity searches

`hivelane-bench capacity bench/workloads/backend.toml --scale 0.15`, alternating, at 539938e. Each result passed a run of 60 s.

| Product | Publishes/s | p99 |
|---|---|---|
| Hivelane | 413,000, 413,000, 450,000 | 3.9, 4.6, 4.4 |
| Baseline | 267,000, 243,000, 347,000 | 3.7, 3.7, 4.6 |
| Core NATS | 52,000, 78,000, 103,000 | 2.9, 4.1, 4.6 |

That is four to eight times NATS, and it is not a fair ratio: NATS holds 240,000 publishes/s for 8 s. At 225,000 for 20 s, the generator
collected garbage four times, since the NATS library allocates and the SDK hardly does. Each of six such runs had a second of 17 to 56 ms.
The server's `GOGC` (100, 1000, off), six servers, no system account and a sleeping generator all left p99 at 6.5 to 12 ms. The collections
may not explain the failures at the lowest loads. The published ratio therefore uses runs of 8 s.

The searches were to be repeated at dae4ebb, but that VM's host was overloaded, with up to 18% of steal time. One search ended at
22,000 publishes/s, and the next was stopped near 31,000. No peer ran beside them.

## Other series

| Case | Commit and cores | Result |
|---|---|---|
| `peak.toml` at 0.02, surge topics | 539938e, 32 | 4.8, 4.2, 5.1; baseline 4.6, 4.0, 22 |
| `peak.toml` at 0.1, small topics | 539938e, 32 | 3.0, 3.6, 2.5; baseline 2.6, 3.5, 3.3 |
| `hot-overload.toml`, small topics | 539938e, 32; dae4ebb, 14 | 1.1, 1.5, 0.8; 0.7, 0.8, 0.7 |
| A kill: the pause | 539938e, 32; dae4ebb, 14 | 87, 77, 150; 97, 115, 140 |
| A kill: the repair's worst second | 539938e, 32; dae4ebb, 14 | 15, 19, 51; 56, 34, 32 |
| An expiring window, p99.9 | 539938e, 32 | 17; baseline 28 |
| MQTT at twice the rates: native, QoS 0, QoS 1 | 539938e, 32 | 6.0, 6.4, 8.5; then 55, 5.6, 34 |

The first series of dae4ebb was confined to 14 cores by mistake. Its sections for 20 server cores were refused and then run on all 32.

## The figures of the previous release

These are the tables of dae4ebb, as `docs/performance.md` had them until a6e4b8c. *Baseline* is the first version that ran end to end. A cell lists three rounds
in order, the products alternated within a round, latencies are in ms, and a star marks 1% or more of steal time. `retention`, `mqtt`, `sdk` and `cli` ran on 14 of the 32 cores.

### Services (`services`)

`backend.toml` on 6 cores. Each publish has about two deliveries.

| Product | Scale | Publishes/s | p50 | p99 |
|---|---|---|---|---|
| Hivelane | 0.26 | 390,000 | 2.8, 2.5, 1.4 | 18\*, 5.0, 3.1 |
| | 0.3 | 450,000 | 2.2, 2.8, 2.4 | 5.2, 6.5, 5.4 |
| Baseline | 0.26 | 390,000 | 6.1, 3.6, 2.7 | 61\*, 9.5, 6.7 |
| | 0.3 | 450,000 | 4.2, 3.2, 5.5 | 12, 8.3, 15 |
| Core NATS | 0.16 | 240,000 | 0.7, 1.3, 0.5 | 3.9, 7.0, 2.6 |
| | 0.19 | 285,000 | 1.8, 1.0, 1.6 | 8.2, 4.8, 7.6 |
| | 0.22 | 330,000 | 1.9, 1.3, 1.8 | 14, 9.0, 11 |
| JetStream, 3 replicas | 0.005 | 7,600 | 0.8, 1.0, 0.7 | 4.3, 4.3, 3.2 |
| | 0.01 | 15,000 | 1.2, 0.9, 1.1 | 5.8, 3.6, 17 |

These figures need a quiet host. On one with up to 18% of steal time, `hivelane-bench capacity bench/workloads/backend.toml --scale 0.15` ended at 22,000 publishes/s.
[The journal](release-figures.md#capacity-searches) has the searches of the preceding commit, which confirmed this table's load for 60 s.

### More replicas and cores (`scaling`)

| `backend.toml` | Publishes/s | Hivelane, p99 | Baseline, p99 |
|---|---|---|---|
| 5 replicas, 6 cores | 270,000 | 5.3, 3.8, 3.6 | 11, 3.3, 3.5 |
| 3 replicas, 12 cores | 570,000 | 5.7, 4.4, 4.9 | 8.1, 4.8, 5.8 |
| 3 replicas, 18 cores | 630,000 | 21\*, 5.1, 6.3 | 11\*, 5.1, 5.9 |

Each node writes to every other in each iteration, which is why the load per core falls as nodes are added. Most of a saturated node's
time is the kernel's TCP stack; [the journal](node-time-budget.md) has the profile.

### Low load (`low_load`)

| 1,500 publishes/s | p50 (µs) | p99 (µs) |
|---|---|---|
| Hivelane | 105, 82, 86 | 285, 228, 301 |
| Baseline | 289, 247, 276 | 635, 569, 522 |
| Five-hop floor, spinning | 90, 65, 82 | 212, 112, 161 |
| Five-hop floor, sleeping | 281, 251, 276 | 428, 391, 403 |

A pinned node spins while messages flow, and with all roles on each node, some hops are local.

### Expiry and large messages (`retention`)

| Case | | Hivelane | Baseline |
|---|---|---|---|
| 270,000 publishes/s with a full, expiring window of 20 s | p99 | 3.2, 3.1, 4.4 | 3.6, 3.4, 3.7 |
| | p99.9 | 4.1, 5.3, 8.8 | 4.7, 4.4, 5.4 |
| 96 messages of 1 MiB per second beside 100,000 of 200 B | p99 of the large | 20, 15, 21 | 22, 17, 23 |
| | p99 of the small | 4.9, 4.0, 5.3 | 6.5, 3.7, 5.1 |

### Phones (`phones`)

`peak.toml` on 20 cores. The generator drives Hivelane's phones with the SDK's protocol core on its own event loops, since 12 cores cannot
otherwise read 337,000 sockets. `--phone-sdk` uses the SDK itself, as NATS uses its library. The baseline runs all roles on each node.

| Scale and connections | Product | Small topics, p99 | Surge topics, p99 |
|---|---|---|---|
| 0.02: 67,000 | Hivelane | 0.3, 0.4, 0.4 | 4.9, 5.4, 18 |
| | Baseline | 3.4\*, 3.2\*, 7.8\* | 6.3\*, 4.6\*, 4.2\* |
| | Core NATS | 2.9\*, 2.5\*, 2.6\* | 18\*, 12\*, 12\* |
| 0.035: 118,000 | Core NATS, 7 servers | 2.4\*, 2.6\*, 3.1\* | 22\*, 21\*, 22\* |
| 0.05: 169,000 | Core NATS, 10 servers | 16\*, 14\*, 11\* | 56\*, 50\*, 36\* |
| 0.07: 236,000 | Hivelane, `--phone-sdk` | 3.6, 2.1, 4.1 | 28, 27, 28 |
| 0.1: 337,000 | Hivelane | 3.3, 3.3, 2.8 | 28, 30, 31 |
| | Baseline | 11, 4.0\*, 7.3 | 44, 46\*, 43 |

Scale 0.1 is 150,000 publishes/s. There, the longest pause of any subscriber was 147, 54, 77 ms.

### Hot topics (`hot_topics`)

| Workload | Product | Small topics, p99 | Hot topics, p99 |
|---|---|---|---|
| `surge.toml` at 0.02, 20 cores | Hivelane | 0.6, 0.8, 0.6 | 9.9, 5.8, 15 |
| | Hivelane without the hot topics | 19, 0.3, 0.3 | |
| | Baseline | 7.4\*, 5.3\*, 1.8\* | 11\*, 10\*, 28\* |
| | Core NATS | 8.5\*, 8.0\*, 6.6\* | 17\*, 14\*, 19\* |
| `hot-topic.toml`: 200,000 subscribers, 20 cores | Hivelane | | 190, 192, 257 |
| | Baseline | | 167\*, 165, 287 |
| | Floor | | 192, 196, 190 |
| `hot-overload.toml`: more writes than 3 gateways can make | Hivelane | 501, 1.1, 0.7 | 717, 223, 263 |
| | Hivelane without the hot topic | 0.2, 0.2, 0.2 | |

### Faults (`faults`)

| Case | In ms | Hivelane | Baseline |
|---|---|---|---|
| One of 6 nodes killed at 270,000 publishes/s | Longest pause | 71, 99, 104 | 176, 212, 173 |
| | p99 of the second after the kill's | 6.5, 3.1, 3.4 | 6.2, 9.2, 8.3 |
| | p99 of the repair's worst second | 16, 13, 35 | 46, 160, 72 |
| A third of 200,000 phones reconnect at once | Until all have caught up | 1,813, 1,446, 1,650 | 1,723\*, 1,543\*, 1,729\* |
| | Dispatch p99 of the worst second | 4.7, 9.9, 13 | 135\*, 81\*, 92\* |
| Brokers killed and paused at 50,000 subscribes/s | Longest pause | 323, 317, 335 | Not run |
| `failover.toml` at 0.1, with its five faults within 38 s | Longest pause | 1,214\*, 1,389\*, 1,317 | Not run |
| | Steady p99 of the small topics | 10\*, 11\*, 9.4 | |

In the last two cases, no publish and no subscribe failed.

### MQTT and TLS (`mqtt`)

One gateway at its limit of 17,000 connections (`peak.toml` at 0.005, 4 cores), with the file's publish rates multiplied. The baseline was not run.

| Phones | Small topics' p99 at 2 times | At 3 times | Gateway's memory at 2 times (MiB) |
|---|---|---|---|
| Native | 2.4, 1.6, 1.0 | 19, 5.3, 2.8 | 33, 33, 34 |
| MQTT, QoS 0 | 1.6, 7.8, 0.4 | 8.4, 6.1, 2.6 | 57, 59, 57 |
| MQTT, QoS 1 | 4.4, 7.4, 4.8 | 41, 14, 18 | 59, 59, 59 |
| Native with TLS | 4.5, 6.1, 1.9 | 38, 35, 65 | 251, 255, 255 |

On `backend.toml` at 330,000 publishes/s, the p50 is 2.7, 2.2, 3.1 with TLS and tokens, and 1.7, 2.0, 2.0 without; the p99 is
5.7, 5.1, 8.0 and 3.6, 18, 9.9. An MQTT listener, tokens and a filter add at most 14, 63 and 90 ns to a publish, of about 15 µs in all.

### The SDK and the CLI (`sdk`, `cli`)

One connection to a local cluster. The ranges cover the three rounds; the baseline was not run.

| SDK | Time per message (µs) | Client CPU time per message (µs) |
|---|---|---|
| Publish 32 B to one topic | 0.8 to 1.1 | 1.1 to 1.7 |
| Publish 200 B to 10,000 topics | 1.9 to 2.2 | 2.8 to 3.4 |
| Publish 64 KiB | 115 to 255 | 62 to 94 |
| Publish 1 MiB | 2,600 to 3,800 | 1,100 to 1,200 |
| Publish 200 B and wait for each acknowledgment | 320 to 440 | 155 to 195 |
| Catch up on messages of 200 B | 0.7 to 0.8 | 0.3 |

| Through a pipe, in seconds | `hivelane pub` | `hivelane sub` |
|---|---|---|
| One line | 0.012 to 0.017 | 0.011 to 0.017 |
| A million lines of 32 B | 1.0 to 1.6 | 0.37 to 0.45 |
| 100 lines of 1 MB | 0.54 to 0.67 | 0.23 to 0.26 |

### Targets

| Target | Result |
|---|---|
| 20 times JetStream's capacity | Met: JetStream held 15,000 publishes/s in one run of three. |
| Twice core NATS's capacity on `backend.toml` | **Missed**: about 1.6 times. |
| 85% of linear on 12 and 18 cores | **Missed**: about 70% and 50%. |
| p50 at low load within 1.25 times the floor | Met in two of three runs: 1.17, 1.26 and 1.05 times the spinning floor. |
| p99.9 under 10 ms with an expiring window | Met with a window of 20 s. |
| Payload + 32 B per message and replica | Met. |
| p99 under 5 ms within 3 s of a kill | Met until the repair starts, and **missed** during it. |
| A pause of at most 100 ms after a kill | **Missed** in some runs; the longest in three runs of `hivelane verify --duration 30m` was 360 ms ([record](verification.md)). |
| `peak.toml` at 0.02 with every group under 5 ms | **Missed** in two of three runs, by the surge topics. |
| `peak.toml` at 0.1 with surge under 50 ms, twice core NATS | Met: 2.9 times, or 2 times with the SDK itself. |
| Small topics within 1 ms of the load without a hot topic | Met on `surge.toml`. On `hot-overload.toml`, one run had 501 ms, from an unbounded write queue. [The scheduler that replaced it](write-scheduler.md#measurements) has 0.4 to 0.8 ms in runs without steal time. |
| 200,000 subscribers within 1.25 times the floor | Met in two of three runs. |
| A reconnect storm caught up in 10 s, others under 5 ms | Caught up in 2 s; the worst second **misses** 5 ms in some runs. |
| 2 KiB per idle connection | Met on the native protocol without TLS. |
| 50,000 subscribes/s through a failover | Met. |
| MQTT at QoS 0 within 20% of the native capacity | The latencies at two loads overlap; the capacities were not searched. |
| MQTT, filters and tokens slow the main job by at most 3% | Met, apart from TLS, which tokens require. |
