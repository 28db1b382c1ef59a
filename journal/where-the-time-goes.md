# Where the time goes on a fleet

## Questions

One machine runs out of cores and sockets near 250,000 phones, and its network is loopback. So these need several machines:

1. What does a test machine carry? The do-nothing floor's latency and packets/s, and the phones per gateway, size every later fleet. About 20 machines answer that.
2. Does `backend.toml` hold 1.5 million publishes/s on 400,000 topics with today's admission, and what breaks first above that?
3. Do a million real phones and 120 groups stay correct, and recover, when a broker's host, a gateway's host and a zone fail at peak traffic?
4. If so, does `real-phones.toml` run at scale 1, and does a machine then cost more than on the small fleet?
5. Does the answer to question 3 hold for the release? The quarantine of starved hosts, the catalog's admission, the trunks' redials and the admission of handshakes have changed since, and none has run with phones on a fleet. The smallest comparable fleet is that of question 3, after a rehearsal on ten machines.
6. Once the repair, the quarantine and the handshakes are bounded by the capacity that is left, does that fleet pass the loss and the return of a zone? The targets are no failed publish of a service, services paused for under 2 s, and the phones back within 12 s. One machine has neither a million sockets, nor 126 hosts of which a few are starved at random. A small fleet first checks the script and the build. **Only [that one](#a-sixth-of-the-million-after-the-overload-fixes) has run.**

## Method

[`record` and `breakdown`](../docs/benchmark.md#where-the-time-goes) made the tables. Each is a single run.

- The machines are VMs of 3 cores with 2 nodes each, in three zones, with `--spin off`. One fixed loop took 27 to 71 ms on them.
- Their network is a tunnel that runs on their own cores. **Tunnel** is the CPU time of all other programs, which includes the VMs' own agent. **Kernel** is Hivelane's system time, which is nearly all sockets.
- Shares are of all cores of a role, from the phase's start until 90% had finished. No role waited for its disk for more than 0.5% of a phase, so that column is left out.
- A **worker** is a machine that generates load. A fault's row has each worker's longest delivery. The load is an open loop, so the steady row has each worker's p99 instead of an end.
- A kill is SIGKILL to all processes of a host, which starts again 15 s later. A pause is SIGSTOP for 10 s. There was no load balancer.

| Limit of one VM | Measured with | Result |
|---|---|---|
| Five hops | `floor --rate 1000` | p50 4.8 ms, p99 8.2 ms |
| Packets sent | `floor` with 10,000 sockets | 40,000/s at a p99 of 22 ms and 9 µs per write; saturated at 76,000/s |
| Cryptography of a connect | `openssl speed` | 170 µs: two X25519 operations, a P-256 signature, and the token's verification. 145 µs with a resumed session. ML-KEM is not counted |

## A sixth of the million, after the overload fixes

`real-phones.toml` at 0.05 on f4e8f2f7: 169,000 connections and 76,000 publishes/s on 6 broker hosts, 15 gateway hosts and 12 workers. Each host had the load of the million's run. The fixed loop took 29 to 94 ms, with a median of 40.
Of 16.83 million publishes, 16.76 million were acknowledged. None of 36 million deliveries was lost or reordered, and no session ended. Of 15,557 wills none was false, and none of the 2,004 required ones was missing. It took 10.5 core-hours.

| Phase | Limit, as counted below | 50% | 90% | Last | Gateways: computing, kernel, tunnel, stolen, waiting | Brokers: the same | Why the last were last |
|---|---|---|---|---|---|---|---|
| Start until ready | 0.1 s | 3.4 s | 3.5 s | 3.9 s | 2, 1, 2, 1, 94% | 5, 3, 6, 2, 83% | No tail |
| Connect and subscribe | 1 s | 11.0 s | 12.6 s | 12.9 s | 22, 11, 27, 4, 36% | 16, 10, 29, 8, 37% | A worker with a slower CPU |
| Steady, p99 | 8 ms | 56 ms | 76 ms | 191 ms | 12, 9, 37, 6, 38% | 16, 10, 30, 7, 37% | A worker with 32% of steal time |
| A broker's host is killed | 0.02 s | 0.3 s | 0.4 s | 0.4 s | 13, 9, 37, 4, 38% | 16, 10, 28, 4, 42% | No tail |
| A broker's host is paused | The detection timeout | **10.5 s** | 10.6 s | 10.6 s | 15, 9, 35, 7, 35% | 17, 10, 23, 5, 44% | 21 shards still lacked the killed host's replica, and had no majority |
| A gateway's host is killed | 1 s | 2.0 s | 2.4 s | 2.6 s | 15, 9, 33, 9, 33% | 19, 9, 27, 6, 38% | A worker with 27% of steal time |
| A zone is killed | 1.4 s | 9.5 s | 9.8 s | 9.8 s | 16, 8, 25, 11, 41%, with the dead third | 14, 6, 13, 6, 61% | Handshakes, at about 320 per second and node |
| That zone starts, until ready | Not computed | 0.7 s | 25.4 s | 25.4 s | 11, 7, 27, 10, 45% | 20, 11, 23, 6, 40% | Both broker hosts, whose refill was paced |
| Drain | 0.01 s | 0.4 s | 0.5 s | 0.5 s | 8, 5, 14, 7, 67% | 12, 7, 22, 4, 54% | No tail |

Before any fault, a rider's delivery had a p50 of 16 ms and a p99 of 71 ms, and a group's 20 and 75 ms.

- **The zone met the three targets at this size.** No publish of a service failed, services were delayed by at most 1.6 s, and phones by 9.8 s. The release took 17 s on 6 + 6 hosts.
- **No broker was starved,** so the run says nothing about what decided the million's runs. One gateway host lost 55 to 59% of its CPU time from t = 145 s on.
- **It found a regression.** The new pacing refilled the killed host at 20 to 30 shards per second, so the next fault failed 7,900 publishes of services. fda962a8 [doubles those steps](repair-pacing.md); no fleet has run it.
- **The generator changed too.** The phones of hot topics used to run at idle priority, behind the tunnel, which slowed their own handshakes. So a part of the gain from 130 handshakes per second is the benchmark's.
- **No TLS session resumes on another host,** in this run or the earlier ones. Go's client keeps a session by server name, and each host has its own. The signature was a fifth of a handshake in one gateway's profile. Phones that dial one name would save it.

### The commands

`bench/figures/fleet` has the flags and the faults. Its file lists the brokers and then the gateways, with three zones in turn, and then the workers and a coordinator. Each machine has 3 cores, and gets a copy of `bin/`.

```sh
bin/hivelane credentials bin/secrets --host NAMES_OF_ALL_HOSTS     # once
export OUTPUT_DIRECTORY=... DATA_DIRECTORY=... HIVELANE_BENCH_TOKEN=...
bench/figures/fleet start MACHINES NAME                            # on every machine
bench/figures/fleet run MACHINES NAME SCALE TIME                   # TIME is 80 s ahead, the same everywhere
bin/hivelane-bench breakdown report.json */recording.jsonl
```

| Scale | Brokers | Gateways | Workers | Further settings |
|---|---|---|---|---|
| 0.05 | 6 | 15 | 12 | |
| 0.3 | 36 | 90 | 75 | Not run with this script |

### Why the million did not run

It was to follow only once the local reproductions pass, since it takes about 90 core-hours. At b44cb1f3, a zone's loss and return on capped links still paused for 4.0 and 6.7 s in 2 of 13 runs ([DSN-1b](bugs/bug-DSN-1b-late-return-on-capped-links.md)).
Two slow hosts paused for 1.2, 1.5 and 2.1 s. The small fleet had run before those checks.
[DSN-1d](bugs/bug-DSN-1d-proxies-overload-the-survivors.md)'s fix then left one pause of 2.2 s in 15 runs of the zone, and none in three of the slow hosts. A returning host ([LIM-8](bugs/bug-LIM-8-returning-host-collapses-busy-survivors.md)) still paused groups for 44 s in one run of three.
Both have improved since. [Many more runs](overload-scripts.md) then showed that two slow hosts still stall their shards in about one run of seven.
Three more changes brought that to 1 run of 36, of 2.3 s. In [the last series](overload-scripts.md#at-537d1e4e-the-last-series), the zone's return without a repair paused for 10 s in one run of three.

The release's figures on 6 + 6 hosts, which this run has replaced in `docs/capacity.md`:

| | Scale 0.02 |
|---|---|
| Commit | e3adb67c |
| Hosts with brokers + with gateways | 6 + 6 |
| Connections; publishes/s | 67,000; 31,000 |
| Until all hosts are ready; until all phones have connected | 3.3 s; 22 s |
| Trips: p50; p99 | 20; 116 ms |
| Services and groups: p50; p99 | 20; 61 ms |
| CPU time per publish: brokers + gateways | 110 + 126 µs |
| CPU time per phone and second | 50 + 57 µs |
| Cores in use on a broker's host; on a gateway's | 0.56; 0.64 |
| Packets sent per publish | 1.1 + 3.8 |
| Log entries per phone and second, apart from publishes, in the whole run | 0.09 |
| Checked deliveries; wills | 14 million; 6,012 |
| None yet: services; phones; failed publishes | 0.3; 0.3 s; 0 |
| A broker's host is killed: services; phones; failed publishes | 1.2; 1.0 s; 0 |
| A broker's host is paused: services; phones; failed publishes | 0.6; 0.6 s; 0 |
| A gateway's host is killed: services; phones; failed publishes | 0.5; 6.7 s; 7,100 |
| A zone is killed: services; phones; failed publishes | 1.7; 17 s; 58,000 |

## A million real phones on the release

`real-phones.toml` at 0.3 on 00c565d1, in the layout of [the earlier run](#a-million-real-phones): 36 broker hosts, 90 gateway hosts and 75 workers. The fixed loop took 27 to 88 ms, with a median of 36.
Of 101 million publishes, 96.5 million were acknowledged. None of 211 million deliveries was lost or reordered, and no session ended. Of 91,644 wills none was false, and none of the 11,936 required ones was missing.

The VMs were others, and the run lasted 200 s instead of about 140, so that the faults do not overlap: they came at 30, 60, 85 and 130 s. The earlier run's scripts were gone, so its 1,024 shards and its `--worker-cores 2 --generator-processes 75` are inferred.
Three hosts were profiled for 8 s at 112 and 133 s, and `status` ran four times.

| Phase | Limit, and how it is counted | 50% | 90% | Last | Gateways: computing, kernel, tunnel, stolen, waiting | Brokers: the same | Why the last were last |
|---|---|---|---|---|---|---|---|
| Start until ready | 0.1 s: about 30 round trips | 4.3 s | 5.6 s | 6.2 s | 2, 2, 3, 4, 90% | 4, 4, 9, 8, 75% | A gateway with 32% of steal time |
| Connect | 1 s: 11,250 phones × 170 µs on 2 cores | 22.8 s | 24.0 s | 28.2 s | 16, 9, 22, 11, 42% | 12, 8, 33, 14, 33% | A worker with 44% of steal time |
| Subscribe, which overlaps | The same second | 22.9 s | 24.1 s | 28.2 s | The same | The same | The same worker |
| Steady, p99 | 8 ms: five hops | 0.33 s | 4.2 s | 12.4 s | 11, 7, 40, 8, 34% | 16, 9, 34, 10, 32% | [Two starved brokers](#why-the-releases-run-paused), and a worker with 54% of steal time |
| A broker's host is killed | 0.02 s: a reset and an election | 2.4 s | 2.5 s | 2.8 s | 11, 7, 40, 8, 34% | 15, 8, 33, 10, 33% | Probably the shards that it shared with a starved host |
| A broker's host is paused | The detection timeout | 10.9 s | 11.1 s | 11.3 s | 11, 7, 41, 6, 35% | 16, 9, 34, 11, 31% | Three shards had no leader until it continued |
| A gateway's host is killed | 1 s: the phones' own wait | 3.2 s | 3.9 s | 5.7 s | 12, 7, 41, 7, 34% | 16, 8, 35, 9, 32% | A worker with 45% of steal time. No reset was dropped |
| A zone is killed | 1.4 s: that wait, and 5,600 phones × 145 µs on 2 cores | 34.9 s | 36.5 s | 37.8 s | 14, 7, 31, 9, 40%, with the dead third | 20, 10, 24, 8, 38% | Handshakes for 22 s, and an overload until 13 s after the zone's replicas were placed back |
| That zone starts, until ready | Not computed | 5.9 s | 40.7 s | 41.0 s | 12, 7, 33, 9, 40% | 20, 9, 29, 10, 32% | All 12 broker hosts, which wait for the rebalance |
| Drain | 0.01 s: five hops | 1.6 s | 1.7 s | 1.8 s | 7, 4, 17, 9, 63% | 13, 6, 22, 12, 47% | No tail |

| Before any fault | p50 | p99 |
|---|---|---|
| Delivery to a rider | 52 ms | 1.3 s; 0.16 to 0.42 s in the seconds from 99 to 128 |
| Delivery to a group | 58 ms | 2.5 s |

| Longest delay | e5258069 | 00c565d1 |
|---|---|---|
| Starved brokers without a fault, and the publishes that failed | A pause of 16 s; 790,000 | 18 s; 64,000 |
| A broker's host is killed; is paused | 10; 2.3 s | 2.8; **11 s** |
| A gateway's host is killed: services; phones | 10; 38 s | 4.3; 5.7 s |
| A zone is killed: services; phones | 8; 32 s | **35**; 38 s |

These are single runs on different VMs, whose starved hosts decide most cells. So they show neither a gain nor a regression. On 6 + 6 hosts, a zone's loss delayed services by 1.7 s, against 1.4 s earlier.

### Why the release's run paused

**Two slow replicas of one shard.** The hypervisor took 57 to 70% of one broker host until t = 110 s, and about half of a second host from 2 to 25 s and of a third from 30 s on. Nodes quarantined them, and declared an overload only 11 times between -6 s and the zone's loss. So [the earlier cause](#slow-hosts-passed-for-an-overload) did not recur.
But two hosts in different zones share about seven shards, and such a shard needs one of them for its majority. `status` showed two or three shards without a leader during the delays of 18 and 11 s. That they were those shards is an inference.
A quarantine also ends when another host becomes slow, so it moved between the hosts: the 252 nodes logged 10,572 quarantines.

**Bursts from the leader of shard 0.** Three hosts with little steal time were quarantined too. My first guess was that all 120 groups shared one home. The cause is the measurement of the groups' backlogs, [LAG-1](bugs/bug-LAG-1-backlog-measurement-bursts.md), which was fixed after this run.
One such burst displaced the starved host from the quarantine about a second before the delay of 18 s began. The second host's steal time rose in the same seconds, so the burst's share is unknown.

**The zone's return cost more than its loss.** Every shard then needs both remaining replicas, and four of their hosts lost 27 to 39% of their CPU time.

| t, s | What happened | Acknowledged per second | A remaining broker host: cores; MB/s sent |
|---|---|---|---|
| Before 130 | | 459,000 | 0.69; 18 |
| 130 to 150 | The catalog placed 1,312 new replicas from 134 to 137 s. Up to 57 shards had no leader | 320,000 to 402,000 | Up to 1.30; 52 |
| 150 to 165 | The zone had started at 145 s. The catalog placed 1,062 replicas from 150 to 155 s, and up to 223 nodes declared an overload | 243,000 to 273,000 | Up to 1.13; 71 |
| 165 to 170 | The backlog ended | 615,000 | 0.9; 63 |

Of the 4.4 million failed publishes, 3.2 million were due after the zone's start. The rebalance is not urgent, but it began during the overload. Holding it until the overload has ended was not tried.
Two of the 30 killed gateway hosts dropped 490 and 1,104 packets, so some phones probably [missed their resets](#a-crash-can-look-silent) again.
The cluster was healthy at 185 s. The last `status`, after the audit and without any load, had 25 under-replicated shards on two hosts that had just been quarantined.

### The sizing procedure against this run

| Term | Was | Measured | Is |
|---|---|---|---|
| Brokers' memory per message and replica | Payload + 20 B | Payload + 52 B on both fleets, from t = 25 to 125 s. The old formula was 10% low at 195 s | + 55 B |
| Brokers' memory per session | 7 KB | About 4 KB, as the remainder | 7 KB |
| CPU time per publish | 67 + 110 µs | 57 + 105 µs, or 62 + 111 µs with the faults | 62 + 111 µs |
| Handshakes per node and second | 150 | 130, or 170 on the small fleet | 130 |
| Gateways' packets per publish | 4.2 | 4.3; 1.4 times as many per host after the zone's loss | 4.3 |
| Bytes per publish | 7 × payload + 1,000 | 2,920 at a payload of 200 | + 1,500 |
| Gateways' memory | 1 GiB for 20,000 connections | 814 MiB of RSS for 17,300 | Unchanged |

### A rehearsal that collapsed

The rehearsal had 3 + 3 hosts and 3 workers at scale 0.01. After the kill of a gateway's host, the goodput fell to a third, and after the zone's loss to nearly nothing for over 3 minutes. I did not fetch the run's last output, so it has no audit.
The servers were mostly idle by then, and `status` reported them healthy. The default layout had put all 11,200 phones of the trips into one generator process, whose worker spent 0.8 cores in the kernel.
That worker had 16,384 ephemeral ports for three servers, and 31,500 sockets in TIME-WAIT, so `connect` most likely searched for ports. There is no profile, so a share of the servers is not excluded. With one such process per worker and six gateway hosts, the next run recovered.

The rehearsal, the small fleet and the large one used 3.8, 4.6 and 85.4 core-hours.

## A million real phones

`real-phones.toml` at 0.3 on e5258069: 1,012,000 connections, 459,000 publishes/s and 120 groups, on 36 broker hosts, 90 gateway hosts and 75 workers.
Nothing was lost, no session ended, and none of 64,308 wills was false or missing.

| Phase | Limit, and how it is counted | 50% | 90% | Last | Gateways: computing, kernel, tunnel, stolen, waiting | Brokers: the same | Why the last were last |
|---|---|---|---|---|---|---|---|
| Start until ready | 0.1 s: about 30 round trips | 9.0 s | 9.5 s | 10.0 s | 2, 2, 4, 4, 88% | 4, 3, 9, 8, 74% | All wait for the first placement |
| Connect | 1 s: 11,250 phones × 170 µs on 2 cores | 23.4 s | 25.1 s | 27.5 s | 17, 8, 23, 10, 42% | 12, 8, 33, 13, 33% | A worker with 42% of steal time |
| Subscribe, which overlaps | The same second | 23.6 s | 25.2 s | 27.6 s | The same | The same | The same worker |
| Steady, p99 | 8 ms: five hops | 4.7 s | 5.6 s | 6.3 s | 12, 7, 39, 11, 32% | 14, 8, 32, 12, 34% | [Two slow brokers](#slow-hosts-passed-for-an-overload), for which all workers waited |
| A broker's host is killed | 0.02 s: a reset and an election | 8.7 s | 9.2 s | 10.2 s | 12, 7, 39, 11, 32% | 15, 8, 31, 13, 33% | The backlog of those brokers, not the kill |
| A broker's host is paused | The detection timeout | 2.1 s | 2.2 s | 2.3 s | 12, 7, 40, 9, 33% | 15, 8, 31, 13, 34% | No tail |
| A gateway's host is killed | 1 s: the phones' own wait | 21.6 s | 31.1 s | 37.8 s | 13, 7, 38, 9, 34% | 15, 7, 30, 11, 37% | [Lost resets](#a-crash-can-look-silent), and a slow broker again |
| A zone is killed | 1.4 s: that wait, and 5,600 phones × 145 µs on 2 cores | 20.7 s | 30.7 s | 32.1 s | 13, 6, 30, 11, 40%, with the dead third | 17, 7, 22, 9, 45% | Handshakes for 19 s, then lost resets |
| Drain | 0.01 s: five hops | 1.2 s | 1.6 s | 1.7 s | 8, 4, 18, 8, 61% | 11, 7, 22, 10, 50% | Phones that return at the end |

| Request | p50 | p99 |
|---|---|---|
| Acknowledgment of a phone's publish | 66 ms | 1.6 s |
| Delivery to a rider | 65 ms | 2.9 s; 0.16 to 0.6 s in the seconds from 58 to 74 |
| Delivery to a group | 88 ms | 5.4 s |

## Services at full size

`backend.toml` at 1 on the same build and VMs: 1,500,000 publishes/s on 400,000 topics for 30 s, on 60 hosts with all roles and 120 workers. Every publish was acknowledged and delivered.

| Phase | Limit | 50% | 90% | Last | Servers: computing, kernel, tunnel, stolen, waiting | Why the last were last |
|---|---|---|---|---|---|---|
| Start until ready | 0.1 s | 4.5 s | 4.7 s | 4.8 s | 3, 3, 8, 5, 81% | All wait for the first placement |
| Connect | 0.01 s: two round trips | 0.3 s | 0.4 s | 0.4 s | 6, 6, 23, 7, 58% | A worker with 45% of steal time |
| Subscribe | 0.2 s: 8,000 per worker, 256 at a time, in two round trips each | 1.3 s | 1.6 s | 2.2 s | 6, 6, 26, 8, 54% | It waited for its servers 88% of the time |
| Steady, p99 | 8 ms | 206 ms | 302 ms | 600 ms | 13, 8, 37, 8, 33% | The same worker, which waited 84% |
| Drain | 0.01 s | 0.2 s | 0.2 s | 0.2 s | 6, 5, 20, 5, 64% | No tail |

A delivery had a p50 of 41 ms and a p99 of 236 to 281 ms. A publish cost 26 µs in Hivelane, 44 µs in the tunnel, 0.6 packets and 1,750 B.
Offered 2,400,000/s and 3,600,000/s for 15 s, the hosts acknowledged 2,000,000/s and 2,010,000/s, and lost nothing. 0.1 and 3.2 million outcomes were unknown.
Hivelane then used 26% of the cores, and the mean host still idled for 32%, so the slowest hosts set that limit.

## Real phones at full size

`real-phones.toml` at 1 on d85690fd: 3,374,000 connections on 84 broker hosts of 4 cores, 234 gateway hosts and 180 workers, with 2,048 shards. 500 VMs were the most available, and the fixed loop's median was 54 ms, against about 35 on the last fleet.
**The run did not finish, so it has no report, no latencies and no audit.** The table comes from the recordings and the progress lines.

It took three attempts. The first [never formed a cluster](#the-catalogs-queue-had-no-bound), so the second spread the hosts' starts over 40 s. Its setup ended when one connect took over 10 s.
The third used the same cluster with `--response-timeout-s 30`, and so began with the second's abandoned sessions and their wills.

| Phase | Limit | 50% | 90% | Last | Gateways: computing, kernel, tunnel, stolen, waiting | Brokers: the same | Why the last were last |
|---|---|---|---|---|---|---|---|
| Start until ready | The 40 s over which they started | 30 s | 38 s | 42 s | | | They started last |
| Connect: workers at 99% of their sockets | 1.2 s: 14,400 phones × 170 µs on 2 cores | 40 s | 42 s | 63 s | 17, 8, 26, 13, 35% | 17, 9, 29, 11, 33% | A slow worker: 43% of steal time |
| Subscribe, and the clocks' measurement | The same | | | 96 s | | | Not recorded |
| Steady, t = 20 to 100 s, with three hosts' faults | 59 gateways would carry 2.9 packets per publish | | | | 15, 9, 41, 13, 22% | 22, 8, 22, 13, 35% | 1,516,000/s were acknowledged, and 1.7% failed |
| A zone is killed at 100 s, and starts at 115 s | 1.5 s | | | **Over 270 s** | 27, 9, 31, 14, 20% from 160 s | 24, 7, 26, 12, 31% | The cluster stayed saturated |

- Nearly all brokers failed `/readyz` from the second attempt's end on, and the catalog elected a leader 17 times.
- Each broker quarantined other hosts all the time: one did so 234 times in 8 minutes, for 33 different hosts. Whether the new rule for outliers made that worse is unknown, since no other build ran there.
- From t = 162 s, 23 brokers of the restarted zone ran out of their 20,000 file descriptors, and their catalogs reported a failed disk.
- At the end, the catalog had no leader, three nodes saw 1,081 to 1,745 unavailable shards, and 405,000 subscribers were offline. Without any publishes, the gateways still used 250 cores.

## The catalog's queue had no bound

When 720 nodes started at once, the first founder had half of its CPU time stolen. After 100 s no host was ready, and 19,700 of its goroutines waited for the catalog's time slice, each with a socket.
A caller gives up after 1 s and dials again, so the broker most likely answered only callers that had left. The exhausted descriptors after the zone's return had another cause. [catalog-overload.md](catalog-overload.md) has both fixes.

I tried to close each connection beyond 256 unread requests. On 48 VMs with 713 nodes, and half of a core for the first founder's whole host, no host was ready within 48 s in two starts with that bound and two without.
The founder had 10,500 and 11,800 sockets with it, and 3,600 and 11,900 without. So they also queue earlier, in the TLS handshakes or in the accept queue, which I had raised to 65,535. The change was not kept.
That founder may also have been too slow for any design. The retries themselves probably have to fall with the catalog's load.

## The three largest costs

1. Waiting for the slowest brokers, also on the release, and for the copies after a zone's loss.
2. Connects: 1.7 ms of a gateway and 0.5 ms of the brokers per phone, ten times the cryptography.
3. Packets. A gateway sends 4.2 per publish, where QoS 1 needs 2.9 with TCP's acknowledgments, and the tunnel takes twice Hivelane's CPU time.

No phase is within twice its limit. The full size adds a fourth that precedes all speed work: after a fault or a simultaneous start, retries can keep a saturated cluster from recovering.
The runs before the release's used 608 core-hours, of which the full size took 450.

## Slow hosts passed for an overload

The million phones had no fault in their first 30 s, but services paused for 16 s and 790,000 publishes failed. The hypervisor had taken up to 67% and 87% of two brokers' VMs.
The first was never quarantined. The second had been, but its quarantine ended at t = 9 s, it got its leaderships back, and it stalled at 17 s.

Every node had declared an overload when the load began, and kept it for 138 s, although the cluster carried the demand. The run of services did the same, and so had [the last fleet](fleet.md#the-last-run-on-24-hosts).
An overload raises the limit for a slow host by 2 s, and makes a service that waits for one leader wait for all.

- An overload lasts while any gateway has a waiting client, or a queue above its usual rate, and the goodput is above the usual one, which stands still meanwhile. Among 180 gateways on noisy VMs, one always has.
- [The earlier fix](bugs/bug-K35-slow-host-passes-for-overload.md) applied if exactly one host had a queue of 25 ms. Here the median round trip was that long.

`TestTwoOfManyHostsAreSlowOnANoisyNetwork` reproduces it with 16 brokers and 20 ms of jitter. The true overloads below are six simulated runs with 9, 16 and 24 brokers, equal or up to 1.6 times slower.

| Rule | Longest delivery, six seeds | True overloads: goodput against the first row; light clients' p99 |
|---|---|---|
| Exactly one host has a queue | 7.0 to 11.0 s | 0.5 to 1.4 s |
| **Up to an eighth of the hosts are outliers or in quarantine (chosen)** | 0.9 to 2.2 s | -7% to +15%; 0.6 to 2.6 s. One run had 121 unknown outcomes |
| Only outliers that report starvation count | 1.2 to 2.3 s | -6% to +10%; 0.6 to 2.8 s. Overloaded hosts report it too |
| The overload stays, but no longer excuses an outlier | 1.1 to 2.1 s | -18% to +11%; 0.5 to 2.1 s |

Only a trial tells a slow host from the slowest host of an overload, so each rule costs something there. Slow hosts at the usual load struck the last two fleets, and the promised pause does not hold in an overload.

On 24 VMs, `backend.toml` ran at 600,000/s for 15 s, while two hosts were stopped for 90 ms of every 100. The builds alternated, and differed only in this rule. All runs were correct.

| Build | Acknowledged per second | p50, ms | Longest pause, s | Failed publishes |
|---|---|---|---|---|
| Before | 292,000; 420,000; 312,000 | 2,634; 1,753; 2,282 | 17.7; 9.4; 15.1 | 4.3; 2.5; 4.7 million |
| After | 600,000; 490,000; 499,000 | 47; 136; 118 | 3.3; 12.2; 10.0 | 0; 1.2; 0.7 million |

In the last two runs, the hypervisor took half or more of three other VMs, which used up the three spare hosts. Six runs of a true overload on those VMs gave no result, because my script left too little time for their setup.

After that day's other changes to the links, the test's longest delivery was 0.9 to 1.5 s in 12 of 16 seeds, and 2.2 to 2.8 s in the others ([PAU-12](bugs/bug-PAU-12-two-slow-hosts-on-a-noisy-network.md)).

**Why the overload lasted.** A gateway learned its usual rate only while no acknowledgment was late. With a few noisy hosts one always is, so after a step from idle the demand stayed above the usual rate for good.
My first simulation, in which every host paused now and then, did not show that. With six of 24 hosts pausing often, the cluster was overloaded for 65 to 97% of the tenth to twentieth second in three of four runs, although no client waited.
The rate now rises then too, with a time constant of 3 s, which left 11 to 15%. It changed no latency there, and the six true overloads stayed within -7% to +6% of the second row's goodput.
`TestStepOfTheLoadOnNoisyHostsIsNoLastingOverload` first allowed 12 s, a guess. The overload takes about 13 s to end, so it allows 20.
A second reader ran seeds 1 to 8: all fail without the change to the usual rate, and all pass with it. So the limit separates an overload that ends from one that lasts, and does not guard the 13 s.

## A crash can look silent

After the kill of a gateway's host, the median worker's last trip was back within 5 s, but a fifth of the workers had one that took 30 s. Those delays ended one keepalive after the phone's last packet.
A socket with an unacknowledged delivery is reset when its process dies, and TCP does not repeat a reset. That host's interface dropped 2,416 packets, and five others 4 to 160.
So the burst of resets most likely overflowed its queue, and those phones were in the case of [K42](bugs/bug-K42-listeners-wait-for-their-keepalive.md). No packets were captured.

## Figures before the release

`docs/capacity.md` had these until [the release's run](#a-million-real-phones-on-the-release) replaced them.

### Phones

`real-phones.toml` gives each phone MQTT 5, TLS, a token, a persistent session, a will and a wildcard, and has 120
consumer groups. The last column's brokers had 4 cores and 3 nodes.

| | Scale 0.02 | Scale 0.3 | Scale 1 |
|---|---|---|---|
| Commit | 098370e4 | e5258069 | d85690fd |
| Hosts with brokers + with gateways | 6 + 6 | 36 + 90 | 84 + 234 |
| Connections; publishes/s | 67,000; 31,000 | 1,012,000; 459,000 | 3,374,000; 1,520,000 |
| Until all hosts are ready | 4.5 s | 10 s | 42 s, with their starts spread over 40 s |
| Until all phones have connected | 16 s | 28 s | 63 s |
| Trips without a fault: p50; p99 | 12; 41 ms | 65 ms; **2.9 s** | No report; about 1 s of publishes was unanswered |
| CPU time per publish: brokers + gateways | 138 + 132 µs | 52 + 109 µs | 67 + 110 µs |
| CPU time per phone and second | 63 + 60 µs | 24 + 49 µs | 30 + 49 µs |
| Packets sent per publish | 2.3 + 4.4 | 0.9 + 4.2 | 0.5 + 4.0 |
| Log entries per phone and second, apart from publishes | 0.08 | 0.05 | No report |
| Lost messages, lost sessions, false or missing wills | 0 | 0 | **Not checked** |

A gateway thus costs no more per phone on a large fleet than on a small one. Brokers batch more under a higher load.

The middle column's latency covers its whole run, apart from 3 s around each fault. Two starved brokers paused services
for 16 s in it, and 790,000 publishes failed. That build did not quarantine them, which
[has since changed](#slow-hosts-passed-for-an-overload).

At scale 1, 7.8 million publishes failed in the first 40 s of the load, and 1.7% of them in the next 80 s. Those
included the kill and the pause of a broker's host, and the kill of a gateway's host.

### Faults

A killed host started again after 15 s, and a paused one continued after 10 s. Phones waited 1 s before they
reconnected, and had no load balancer. Cells have the longest delay of any message.

| Fault | Scale 0.02 | Scale 0.3 |
|---|---|---|
| A broker's host is killed | 0.5 s | 10 s, during the backlog of the starved brokers |
| A broker's host is paused | 0.8 s | 2.3 s |
| A gateway's host is killed | 7.2 s | 38 s; 10 s for services, beside a starved broker |
| A zone is killed | 18 s; 1.4 s for services and groups | 32 s; 8 s for services |

Phones wait for their handshakes: a loaded gateway node accepted 150 to 175 per second. At scale 0.3, most of a zone's
337,000 phones were back after 19 s. The last waited for their keepalive ([K42](../docs/known-issues.md)). 839 phones were away
for long enough that their wills were published, which MQTT permits.
