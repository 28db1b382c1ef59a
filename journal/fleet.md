# Scaling to 1,000 machines

## Problem

Everything had run on one host. The question was what breaks at 30, 100, 300 and 1,000 separate VMs. [The figures](#figures-of-the-first-three-versions) follow
the bottlenecks. This file has the bottlenecks in the order in which they appeared. Every figure is a single run. Bottlenecks
1 to 7 are from 47bb1e2 (30 and 100), 7c73df9 (300) and 7ca05be (1,000), which cost about 600 core-hours. The later ones are from a
second series, on up to 300 machines and 154 core-hours: d23e432 (300), c13eaad (30, 100 and the six faults), 5163b82 (100 at
0.07 and 0.08, and the zone at 0.02), e0318a6 (one zone at 0.03).

Each node ran a fixed script that started it, and later signalled it, at an agreed Unix time. "Silent" is SIGSTOP, so the
kernel still acknowledged packets; no machine lost power in these runs. Rates per node come from `/metrics` on up to 60
brokers and 60 gateways, and machine load from `/proc/stat`.

## Bottlenecks

### 1. The generator (30 machines)

`peak.toml` at 0.01 had a send lag of 6 s with the servers half idle. The generator sizes itself for a local core and put all
publishers on 2 of 11 workers. With `--generator-processes` equal to the number of workers, the lag's p99 was 2.4 ms at 0.005
and 52 ms at 0.015.

### 2. The tunnel's packet rate (30 machines)

From 0.005 to 0.015, a broker's writes rose only from 3,700 to 4,500 per second, its process from 10% to 13% of the core, and
the median latency from 12 to 47 ms. The rest of the core went to the tunnel and to steal time. The event loop sees an idle
process, so it flushes at once; batching comes only from queueing. `--spin off` was set throughout, because spinning would take
the core from the tunnel; spinning was not measured here.

This set the limit of every later run. Four cores per broker raised its writes from about 5,000 to 23,000 and at most 33,000 per
second, which is why the 1,000-machine fleet has them. That fleet is therefore not a like-for-like point of the curve: per core,
generators included, its load is 54% of that at 100 machines. The target of 80% per machine was missed (63%).

### 3. Heartbeats (100 machines)

An idle broker with 17 peers and 42 gateways made 481 writes per second, and its machine was 20% busy. That extrapolated to
2,800 at 60 + 500. Above 16 brokers, the intervals are now 100 ms between brokers and 500 ms with gateways.

| Brokers + gateways | Writes/s with the old intervals | With the new ones |
|---|---|---|
| 54 + 126 | 1,480 (calculated) | 782 |
| 60 + 480 | 2,780 (calculated) | 1,554 |

### 4. Resume over a long round trip (100 machines)

Killing one gateway paused 91 subscriptions for 2.0 to 3.4 s, and they resumed one after another. At 300 machines the loss of a
zone paused some for 10.2 s. Wrong guesses: the zone loss (the first pause came 25 s before it), and all displaced clients
choosing the same gateway (the SDK shuffles). A first simulation at 80 ms did not reproduce it. The cause was egress's fetch
window, 512 KiB of estimated bytes per round trip, which is 17 topics when each has missed 60 messages. The window now grows with
the round trip. At 1,000 machines, with that change, a gateway's death paused `verify` for 0.7 s. The fleets differ, so this is
not a controlled comparison.

### 5. The first placement (300 machines)

54 brokers took 21.8 s to become ready, and their gateways 3.9 s. The catalog placed all shards on the first few brokers and moved
2,901 of 3,072 replicas 7 s later. At 1,000 machines the processes started over 30 s, as their files arrived, and all were ready
6 s after the last. A simultaneous start of that fleet was not measured.

### 6. False failure detections (from 100 machines)

A saturated tunnel delays a link by more than the timeout. Timeouts per second on all brokers together, without any fault:

| Run | Timeouts | Elections | Longest pause |
|---|---|---|---|
| Idle, any fleet | 0 | 0 | |
| 100 machines, 0.015 (15 timeouts in one burst); 0.04 | 0; 0 otherwise | 0.6; 0 | 0.7 s; 0.9 s |
| 300 machines, 0.04; 0.1 | 0.1; 2.3 | 0; 1.0 | 1.2 s; 2.9 s |
| 1,000 machines, 0.25; 0.33 | 0.6; 5.2 | 0; 0.3 | 2.7 s; 11 s |
| 1,000 machines, `backend.toml` at 0.5 | 31 | 1.3 | 17 s |

There was no election storm and no loss. The timeouts were not tuned further: their maximum already uses most of the 2 s budget.

### 7. Overload (100 and 1,000 machines)

`backend.toml` at 0.3 on 100 machines, and at 0.5 and 1.0 on 1,000, gave latencies of seconds and up to 5 million unknown outcomes.
The fleets acknowledged 318,000, 664,000 and 852,000 publishes/s. Under overload Hivelane lets publishes time out instead of
refusing them early, and the catalog lost its leader once. The scale between 0 and 0.5 that `backend.toml` holds was not searched.

Two of these runs reported lost messages (1,106 and 19,600), both with an 8 s drain that timed out. Scale 1.0 was run again, for
4 s instead of 10 and with a drain of up to 70 s, and nothing was lost. So the messages were most likely late, but the first
two runs cannot prove it.

The first series ended with two open faults: the loss of a zone paused `verify` for 7.7 s and its return for 6.7 s, and 117 refused
and 930 unknown publishes followed one broker's restart.

### 8. Writes that only add to a queue (100 machines)

At 15,000 publishes/s the brokers' machines were already 80% busy, with Hivelane at 9% of the core. Heartbeats carry the sender's
clock, so a receiver can measure the queue that the event loop cannot see. All rows are `peak.toml` at 0.04. Rows in one block ran
on one fleet; the second fleet had 18 generators of four cores.

| Variant | Writes per publish: brokers + gateways | Brokers' idle time | Dispatch p50 / p99, ms |
|---|---|---|---|
| No pacing | 1.57 + 2.61 | 7% | 66 / 177 |
| All links flushed every 20 ms, deferred frames every 60 ms | 0.75 + 2.37 | 46% | 58 / 122 |
| And each client connection at most every 20 ms | 0.75 + 2.13 | 47% | 65 / 126 |
| One tick for all links, 4 times the mean delay above 1 ms | 1.07 + 2.42 | 23% | 62 / 271 |
| | | | |
| No pacing | 1.53 + 2.68 | 7% | 60 / 181 |
| An interval per link, 16 times the median above 0.75 ms | 1.05 + 2.47 | 20% | 56 / 139 |
| That, with cells of 6 and steering | 0.84 + 2.51 | 22% | 42 / 116 |
| | | | |
| Per link, 10 times the upper quartile above 1.5 ms (chosen; a third fleet) | 1.01 + 2.43 | 27% | 54 / 123 |

- A fixed 20 ms is the best here, and would break the 5 ms target everywhere else. The adaptive interval settles at 12 ms, because
  pacing removes the delay that it measures. An integrating controller could get closer; it was not tried.
- The interval is per link, so that a quiet link writes at once. At scale 0.01 it saves 10% of the brokers' writes, at the same median.
- The mean would let one pause turn pacing on for seconds. The median was 1 ms where the mean was 4: these machines are throttled in
  bursts. The upper quartile of two consecutive windows avoids both.
- Pacing client connections saved 10% of the gateways' writes and left their idle time as it was. It needs a second mechanism in
  the transport, so it was dropped, and never committed. Deferring acknowledgments was not measured apart from the interval.
- Batching for secondary followers (`secondary-chains.md`) changed nothing here: 1.12 broker writes per publish before it and 1.15
  after at 0.04, and 3.76 and 3.81 at 0.01. With 18 brokers, each link between two of them has urgent frames of other shards anyway.

Hivelane's CPU time per write was 26 µs at 0.04, 21 µs at 0.06 and 37 µs at 0.01. A do-nothing relay with 60 links on the same machines
used 23 µs per message at 3,000 messages/s; its writes were not counted, and are at most one per message. That is 0.9 to 1.1 times the floor
under load, and 1.6 times at 0.01, where a gateway makes only 1,200 writes/s.

### 9. The generator, again (100 machines)

The loss of a zone at 0.03 paused the benchmark's phones for 10.6 s, and still for 13 s with pacing. The generator's send lag reached
3.3 s, and the phones of hot topics run at idle priority on cores that had no idle time. With generators of four cores, and with the
SDK's later second dial, the same fault paused them for 2.0 s. The two changes were not separated.

### 10. Timeouts shorter than a round trip (simulator)

`failure-detection.md` has this one. It reproduces both pauses of several seconds and latencies near 30 s on fast topics.

### 11. A filter that catches up more slowly than the cluster appends (100 machines)

With all of that, `verify` still paused for 7.4 s after the loss of a zone, and for 2.6 s on its return, while the benchmark's services
saw 1.7 s. Only `verify` has a filter. Its gateway's scan counter rose for 8 s. A subscription could have 512 KiB of scans outstanding,
counted in the bytes of all topics, which is 8 MB/s at a round trip of 60 ms, and the cluster appended 11 MB/s. The limit now counts
the expected matches, and the limits grow with the measured congestion. The next run paused for 1.4 s and 0.4 s. At 300 machines and
scale 0.06 the pause fell from 10.2 s in the first series to 1.3 s. So bottleneck 4 was at most a part of that pause.

### 12. Narrow groups and steering (300 machines)

In e19e391, which d6dc216 removes, a trip's phones connect to the gateway of its range of shards, and that range lies in one cell of
six brokers. Most of a gateway's trip traffic then uses six links, and both subscribers share one feed.

| `peak.toml` at 0.15 | Writes per publish | Idle: brokers, gateways | Dispatch p50 / p99, ms | Longest pause |
|---|---|---|---|---|
| The first version | 1.14 + 2.45 | 2%, 4% | 181 / 549 | 3.3 s |
| Paced (chosen) | 0.78 + 2.34 | 12%, 5% | 169 / 359 | 5.9 s |
| Paced, cells of 6 and steering | 0.67 + 2.14 | 22%, 9% | 126 / 375 | 6.6 s |

That saves 10% of the writes (d6dc216's message says 13%, wrongly) and a quarter of the median. The two were measured only together.
Services use every link anyway, and the gateways' limit is their clients' packets. Steering would also need the SDK to know its topic
before it connects, and cells of 6 let a crash add 14% to a survivor (`placement.md`), so neither was kept. With 480 gateways, whose
links are sparser, the gain may be larger.

### 13. The clients' packets (every fleet)

Two writes per publish remain on the gateways, of which 1.5 go to phones and cannot be batched, each with its TCP acknowledgment.
From 0.06 at 100 machines, gateways and generators have under 10% of idle time while brokers keep 30%.

The first series' 63% compared 1,000 machines with scale 0.04 at 100, which was not that fleet's limit: the first version also
acknowledges everything at 0.06. With a limit of 500 ms on the dispatch p99, this version holds 1,050 publishes/s per machine at 100
and 750 at 300, which is 71%. The target of 80% is missed. A run at 0.18 on 300 machines (900 per machine) was ended by my script
during its drain, so it has no result.

## Open

- **Phones pause for up to 2.4 s after the loss of a zone** when the remaining gateways have 15% of idle time. Each accepts about
  1,200 connections, at roughly ten packets each.
- **The refused and unknown publishes of the 1,000-machine run** have two likely causes, both fixed: a gateway without a link to the
  leader, and "busy" on a slow network. Neither is confirmed there. On 30 machines, a restarted broker with 50 to 300 ms of delay
  caused no failed publish in either version, and pauses of 1.4 s (first version) and 1.2 s.
- A phone with a keepalive of 30 s does not leave a silent gateway sooner, even with an unanswered publish.
- Gateways connect to each other for relays and close the link a minute later, each time logged as a lost peer.

## Figures of the first three versions

### The test fleet

Each machine has one core and 4 GiB, and the counts include those that generate the load. Nodes run with the defaults in three
zones, with `--spin off` and without TLS. [benchmark.md](../docs/benchmark.md#several-machines) has the commands.

The machines' network is a tunnel that runs on their own cores. A machine saturates at about 5,000 socket writes per second,
while Hivelane uses about a tenth of its core. **The latencies below are mostly queueing in that tunnel**, and the rates are its
limits. Processors differ by up to a factor of two between machines, and each row is a single run.

### Scaling

`peak.toml` for 8 s. In every row, all publishes were acknowledged and every answer was correct. Latency is that of the dispatch
subscribers, and the pause is the longest of any subscriber. The floor is five do-nothing hops on otherwise idle machines of the
same fleet, at 3,000 messages/s on 60 links.

| Machines | Brokers + gateways | Scale | Publishes/s | Per machine | p50 / p99, ms | Floor, ms | Clock error, ms | Pause | Writes per publish: brokers + gateways |
|---|---|---|---|---|---|---|---|---|---|
| 30 | 6 + 12 | 0.02 | 29,900 | 1,000 | 53 / 194 | 7.2 / 36 | 2.4 | 0.7 s | 0.7 + 2.1 |
| 100 | 18 + 42 | 0.01 | 15,000 | 150 | 16 / 70 | 7.0 / 32 | 3.2 | 0.3 s | 3.8 + 3.4 |
| | | 0.06 | 90,200 | 900 | 109 / 333 | | 3.7 | 3.0 s | 0.9 + 2.0 |
| | | 0.07 | 104,900 | 1,050 | 127 / 430 | | 3.8 | 7.0 s | 0.6 + 2.0 |
| | | 0.08 | 119,600 | 1,200 | 154 / 633 | | 4.2 | 14 s | 0.5 + 1.9 |
| 300 | 54 + 126 | 0.1 | 149,700 | 500 | 119 / 279 | 5.9 / 31 | 3.6 | 2.1 s | 1.1 + 2.7 |
| | | 0.15 | 223,700 | 750 | 169 / 359 | | 4.4 | 5.9 s | 0.8 + 2.3 |

At a p99 below 500 ms, the load per machine at 300 machines is 71% of that at 100. The limit is the packets between gateways and
clients: a phone's messages share none. In the rows with pauses of seconds, the gateways have under 15% of idle
time. Hivelane uses 21 to 25 µs of CPU time per write at scales from 0.06, and a do-nothing relay 23 µs per message.

| Brokers + gateways | From a simultaneous start until all nodes are ready |
|---|---|
| 6 + 12 | 1.3 s |
| 18 + 42 | 2.3 s |
| 54 + 126 | 5.6 s; an idle broker then uses 4.5% of a core, and a gateway 1.4% |

### Machines with several cores

`backend.toml` for 5 s on six machines of 8 cores, with four more for the load. Their network is the same tunnel, and saturates near 200 MB/s per machine. Cells have the
worst group's p99 in ms for three alternating runs, all correct; the clock error is up to 4 ms.

| Publishes/s | bc64e2f, one node | One node | `serve --spin off`, 8 nodes | `serve` |
|---|---|---|---|---|
| 150,000 | | 36, 35, 33 | 75, 45, 43 | |
| 300,000 | 152, 79, 117 | 59, 583, 97 | 77, 76, 78 | 113, 128, 172 |
| 450,000 | | 2,986, 818, 1,418 | 144, 145, 285 | |

Eight nodes are slower than one at low load, where the hops through [trunks](../docs/architecture.md#trunks) cost more than they save. Spinning takes the cores that this network needs.
With `--trunks=0` the p99 at 300,000/s is several seconds, and at 600,000/s the network is saturated ([journal](trunks.md)).

### Congestion

[Link pacing](../docs/architecture.md#writes-and-congestion) was active in the loaded runs. On 300 machines at scale 0.15, the first version
needed 1.1 + 2.5 writes per publish and left its brokers' machines 2% idle; with pacing they were 12% idle.

### Faults

`failover.toml` at scale 0.03 on 18 brokers and 42 gateways for 355 s: 45,000 publishes/s and 101,000 connections, with a fault
every minute. The generators had four cores each. `hivelane verify` ran beside it on nine gateways and passed. None of 16 million
publishes was lost, refused or of unknown outcome.

| Fault | Longest pause that `verify` saw |
|---|---|
| None; a broker killed | 0.5 s; 0.4 s |
| A broker paused for 15 s | 0.7 s |
| A broker's machine cut off, and the broker restarted | 0.6 s |
| A gateway killed | 0.5 s |
| A zone lost: 6 brokers silent, 14 gateways killed; that zone restarted | 1.0 s; 0.5 s |

The loss of a zone also makes a third of the phones reconnect at once, and their pause depends on the remaining gateways' headroom:

| Brokers + gateways | Scale | Idle time of the remaining gateways afterwards | `verify` | The benchmark's services | Its phones |
|---|---|---|---|---|---|
| 18 + 42 | 0.02, two runs | 29% | 0.6 s; 0.7 s | 0.7 s; 0.8 s | 0.9 s; 1.2 s |
| 18 + 42 | 0.03, two runs | 15% | 1.0 s; 1.4 s | 1.4 s; 2.0 s | **2.4 s**; 1.9 s |
| 54 + 126 | 0.06 | 18% | 1.3 s | 1.3 s | **2.1 s** |

So the 2 s bound holds for every client only if the gateways keep about 30% of idle time without one zone. When the zone's gateways
were silent too, clients with the default keepalive paused for 1.9 s, and phones that only receive, with a keepalive of 30 s, until the gateways restarted.

### The first version on 1,000 machines

That fleet had 60 brokers with four cores each, 480 gateways and 460 generators. It has not been repeated.

| Load | Result |
|---|---|
| 3 million connections, 50,000 subscribes/s and 200,000 subscribers on one topic, at 18,650 publishes/s | p99 77 ms, beside a floor of 49 ms. A gateway with 6,250 connections used 41 MiB. |
| `peak.toml` at scale 0.25: 375,000 publishes/s, 843,000 connections | p50 134 ms, p99 367 ms, clock error 4.8 ms. 375 publishes/s per machine, at 3.7 + 2.9 writes each. |
| 1.5 million publishes/s offered | 850,000/s acknowledged, with latencies of seconds. |
| `failover.toml` at scale 0.2, with the loss of a zone | Nothing lost, but pauses of up to 15 s, and 1,047 of 111 million publishes refused or unknown. |
| None | An idle broker used 7.7% of a core, and a gateway 1.4%. All nodes were ready 6 s after the last one started. |

## The whole peak

[The last section](#figures-up-to-the-fifth-version) has the results. These are the decisions and the runs that it leaves out.

**Small VMs instead of the planned 8-core ones.** A VM's tunnel is one thread, so it carries about 20,000 packets/s whatever the VM's size. On 24 VMs of
8 cores, `peak.toml` at 0.2 saturated the two slowest, and the planned 112 gateways would have had more than that each. The limit of 2,048 cores therefore went
to 511 VMs of 4 cores with 2 nodes each. Their links cost what the trunks' design predicted: a broker's VM had 287 trunks and sent 12,000 packets/s.

| Rehearsal: 16 brokers and 56 gateways, b8e8bff, 10 to 12 s | Dispatch p50; p99, ms | Longest pause |
|---|---|---|
| 0.15 | 21; 46 | 0.12 s |
| 0.2 | 27; 58 | 0.14 s |
| 0.25 | 34; 72 | 0.19 s |

**The first loss of a zone paused a few phones for 15 to 53 s,** with 84 failed publishes, and 4 deliveries had not arrived when the drain ended. The SDK's new
dial backoff charged a whole interval for each refused dial, and every third dial was refused, which gives a geometric tail among 180,000 phones. With d701480,
the same fault paused them for at most 1.9 s, and nothing failed.

**Pauses without a fault** were 3 to 14 s on the earlier fleets. They are gone up to a quarter of the peak. At the whole peak, 3.4 and 4.3 s remain. In the second run
the longest delays began when the hypervisor stalled one broker's VM for about 0.5 s, which was then quarantined. In the first run they had no such event. The
VMs also retransmitted 13 to 47 segments/s each. Five simulations of such a stall had waits of at most 0.6 s, so the cause was [found only later](#the-cause-of-the-pauses-without-a-fault).

**The generator's share.** With 15 load VMs, 4feb343 collapsed at 1,500,000 publishes/s on 24 hosts. With 36 load VMs, and clients that space their writes, the
same server build carried that load for 8 s at a p99 of 156 ms, with 102 quarantines. So a part of this release's gain on services is the SDK's, and a part is
only a larger generator. The two were not separated.

**Above 1,500,000/s on 24 hosts,** the fleet decides. 6a5d33c carried 2,250,000/s at a p99 of 325 ms on one fleet. On the next, where two VMs had over a core of
steal time, 79a7e56 had a p99 of 2.4 s at 1,875,000/s and 3.3 s at 2,250,000/s. A slow start of the admission window did not help there (5.1 and 7.3 s). The backlog lasted
as long as the load, and most refusals were on the VM with the most steal time, so that VM was probably the limit. A run without admission was not made.

## The cause of the pauses without a fault

The logs of the whole peak were gone. One fact remained: messages took 21 s, but no subscriber paused for more than 4.3 s. A retransmission or a timeout stops a stream,
and would have made the two equal. So some publisher had a growing backlog, and was still served.

The earlier simulations of the stall had missed the fleet's shape. With 126 leaders, a gateway has about 30 publishes/s for each, and some gateways have a far slower path
than the others. This simulation has 60 brokers, three gateways with one service of 2,000 publishes/s each, and up to 20 ms of jitter per hop. Cells have the longest delivery in one run.

| Condition | 37a9552 | b95fa3f |
|---|---|---|
| A broker stalls for 0.5 s | 0.7 s | |
| 0.3% of the segments are lost, with TCP's backoff; also with the stall | 0.7; 1.0 s | |
| 2% are lost, about ten times the fleet's retransmissions | 2.6 s | 1.6 s |
| One gateway has up to 150 ms of jitter | 0.4 s | |
| That and the stall | **12 s after 18 s, and growing** | 1.4 s |
| 250 ms, 0.2% of loss and the stall | **10 s, and growing** | 1.8 s |

- **Admission collapsed below the capacity.** A window per leader held about ten publishes. Chance filled one of 60, the service was not read, its rate fell, and the windows
  followed the rate down to half of the demand. Without admission, three seeds of the fifth row had 1.2 to 1.6 s, against 12 to 14 s. `overload.md` has the new design.
- **A busy topic restarted with a window of 128** after each failover, however much it had had in flight. Without admission, that alone left 2.4 to 3.1 s in the last row.
  The window now starts at twice what was in flight, and halves with each further interruption (773e65c, 86d588f).
- Packet loss, the first guess, explains nothing at the fleet's rate.

On VMs, 6 gateways had the peak's load each, with 60 leaders on 6 hosts. All had up to 35 ms of added delay, two gateways 260 and 330 ms, and three hosts stalled for 0.5 s in turn.
With the old admission, deliveries took 34 s and 183,000 publishes failed. The benchmark now names the connections of its longest delays: the slowest acknowledgments were all on the two slow gateways, with at most 2 retransmissions each.
That reproduces the symptom, and does not prove that the whole peak had no second cause. The pause of 2.7 s on 24 hosts has the same shape, 40 publishes/s per leader, but no log.

The same run with the new admission found two more delays:

- **The new pacing of phones took the slow paths for saturation,** and held trips for 7 to 12 s. A fan-out, or the start of the load, counted as a risen demand. Requiring a
  longer surge did not help on VMs. `overload.md` has the rule that followed.
- **One service's connection fell 23 s behind** at about 1 MB/s, after its round trip had jumped from 2 to 360 ms. In a repetition, `ss` showed that gateway's sockets
  with unsent bytes, one of them at BBR's minimum window of 4 segments. So TCP's throughput is the likely cause. With 130 ms, no service waited for more than 1.2 s.

Counting three times a gateway's own round trip as transit ended all throttling in the simulations above. It lowered the goodput of a real overload to 77%, and was reverted.

## The loss of a zone

A phone's resume took 11 packets in three round trips. Its Subscribe now follows the Hello in one packet, and both ends delay the handshake's acknowledgments, which leaves 5 to 7 in two round trips (54775c4).
A remaining gateway sent about 3.6 extra packets per reconnect before, and about 2 now.

The fleet had 6 VMs each for brokers, gateways and the load, of 3 cores. Their tunnel sent 60,000 to 90,000 packets/s when saturated, three times that of the whole peak's fleet, so the 5.5 s did not recur.
Cells have the longest pause of phones; of services, in seconds, from one run of `failover.toml` each. The last column is from other VMs.

| Load per gateway, of the peak's | 37a9552 | Fewer packets | And redials spread over 0.8 s | Fewer packets and racing dials |
|---|---|---|---|---|
| 55% | 1.56; 0.29 | 1.10; 0.24 | 1.32; 0.24 | **0.46; 0.30** |
| 83% | 1.68; 0.45 | 1.52; 0.29 | 1.74; 0.39 | |
| 112% | 1.88; 0.47 | 1.84; 0.39 | 1.57; 0.45 | **1.53; 0.32** |
| 157% | | | | **1.51; 0.58** |

- The slowest phones had connections that were only 20 ms old. They had most likely dialed a dying host, and waited 1 s for the SYN's retransmission or 1.5 s for their second dial.
  Two such dials in a row take 4.5 s, which among 620,000 phones may be the 5.5 s. Phones now race further dials until one is accepted (28f2664).
- Spreading the redials removed most retransmissions and no pause. It was a patch of three lines, and was not committed.
- Services needed no priority beyond the scheduler's classes.
- At 180%, the remaining gateways reached their connection limit. The 12,000 phones above it dialed about 40,000 times per second, and saturated the network of the others.
  They now back off (4a33c4a), which only a unit test covers.

## Repair of a full host

Six VMs in three zones were filled to 48% of their memory limit, 14.5 GB each, and one was killed. **The repair never finished:** all replicas went to the other host of its zone, which
reached 68%, and 311 shards kept two replicas beside four hosts with room. The earlier repair had had 24 hosts. A repair now falls back to another zone (73cbc64),
and took 20 s on other VMs. The host's return took 62 s on the first fleet and 37 s on the second, at the 250 and 410 MB/s that it received.

## The last run on 24 hosts

`backend.toml` at 1.0 ran once on dc16ca5, for 60 s after a warm-up of 10 s, with defaults. Two more runs and an overload were planned, but the VMs' allowance was spent while they idled.

| | Result |
|---|---|
| Idle, the median host | 0.24 cores, 440 packets/s and 2,400 segments/s |
| Per publish | 34 µs and 1,700 B |
| The worst group's p50; p99 | 40; **575 ms** |
| Longest pause | **3.9 s** |
| Refused; unknown; lost | **182,993**; 0; 0 |

One VM had 4.4 cores of steal time, and its loops were stalled for a third of the time. The others had 0.1 to 2.0. When the load began, every node declared a congestion, which lasted 30 s
with two short breaks. The slow host was quarantined 2 s after its end, and moved no client. All 24 hosts throttled publishers, and the slowest acknowledgments were on healthy gateways.
So the step of the load probably made a slow host pass for an overload, whose queue admission then spread to every service. No other build ran on that fleet, so a regression is neither shown nor excluded.

## Figures up to the fifth version

`docs/capacity.md` had these until [the runs with real phones](where-the-time-goes.md) replaced them.

### Method

All runs used `hivelane serve` with 3 replicas and without TLS, and the native protocol. benchmark.md has the commands.

The virtual machines' network is a tunnel that runs as one thread on each of them. It has a round trip of 2 to 3 ms, and saturates near 20,000 packets/s
or 130 to 200 MB/s. **The latencies below are mostly queueing in that tunnel.** Five do-nothing hops had a p99 of 11 ms at 47,000 messages/s, and 181 ms at 330,000,
which is the traffic that 47,000 publishes/s cause on a host. Processors differ by up to a factor of two, and clocks by up to 12 ms.

Nodes ran with `--spin off` unless a row says "defaults". Set it wherever the network needs the nodes' cores: at 30,000 publishes/s, spinning raised the median from 8 to 15 ms.

### Phones

`peak.toml` on machines of 4 cores with `--cores 2`, in three zones, with as many machines for the load as for gateways. Every publish was acknowledged, and every delivery correct.

| | A quarter, one run of 12 s at b8e8bff | The whole peak, two runs of 30 s at d8bd9e5 |
|---|---|---|
| Machines with brokers + with gateways | 16 + 56 | 63 + 225 |
| Publishes/s; subscribes/s | 375,000; 12,100 | 1,500,000; 49,500 |
| Connections; subscribers of the largest topic | 843,000; 50,000 | 3,374,000; 200,000 |
| Dispatch services: p50; p99 | 34; 72 ms | 85 and 89; 208 and 178 ms |
| The worst group's p99 | 78 ms | 380 and 201 ms |
| Longest pause of any subscriber | 0.2 s | **3.4 and 4.3 s**; single messages took up to 21 s |
| CPU time per publish: brokers + gateways | 29 + 60 µs | 28 + 53 µs |
| Packets sent per publish: brokers + gateways | 0.6 + 2.4 | 0.5 + 2.7 |
| An idle broker's machine: cores; packets/s | 0.10; 740 | 0.18; 2,100 |

The gateways' packets are the limit, because a phone's messages share none. Hivelane used 0.35 cores of a gateway's machine.
Such pauses were reproduced on 18 machines, where that build's admission throttled gateways with a slow path.
Admission has since been replaced, but the whole peak has not been run again.

### Services

`backend.toml` on 24 machines of 8 cores with all roles, and 36 for the load. Cells have the worst group's p50; p99 in ms. They are single runs of 5 to 10 s on
the same machines, at 79a7e56 to befb40b. 4feb343 had the same clients.

| Publishes/s | Hivelane | Release 4feb343 | Core NATS, without replication |
|---|---|---|---|
| 30,000 | 8; 29 | 9; 30 | 5; 12 |
| 375,000 | 18; 42 | 19; 40 | 8; 20 |
| 750,000 | | 22; 47 | 14; 87 |
| 1,125,000 | | 26; 95 | 47; 528, and it missed 133 messages |
| 1,500,000 | **38; 81, 81 and 92** in three runs of 60 s with defaults | 32; 156 | |
| 1,875,000 | 40; 2,400 and 5,100, with failed publishes in the second run | | |
| 2,250,000 with JSON payloads | 43; 87 | | |

On other machines, 7773169 had a p99 of 76, 80 and 56 ms in those three runs, with one pause of 2.7 s, and 103 ms at 1,875,000/s. The slowest machine sets the limit.
dc16ca5 had one run of 60 s with defaults, on a third fleet, where the hypervisor took 4.4 of one machine's 8 cores. Nothing was lost, but the p99 was **575 ms**, the longest pause **3.9 s**,
and 0.2% of the publishes were refused. That broke P5. The fix has been measured only on one machine.

At 1,500,000/s a publish of about 200 B costs 34 to 38 µs of CPU time and about 1,700 B on the network; 4feb343 needs 48 µs and 2,190 B. JSON payloads
compress to 1,230 B. At dc16ca5, the median idle host uses 0.24 cores and 440 packets/s.

| p99 in ms at the same load per host | 8 hosts | 16 hosts | 32 hosts |
|---|---|---|---|
| 47,000 publishes/s each | 53 | 46 | 101 |
| 62,500 publishes/s each | 49 | 76 | 91 |

### Congestion

The 24 hosts were offered 3,600,000 publishes/s for 30 s, in one run. They acknowledged 1,860,000/s, and the rest waited in the clients or was refused.
One outcome was unknown, nothing was lost, and no shard was under-replicated afterwards. The clients' backlog ended 25 s after the load.
That build preceded the present admission and limit on backlogs, with which this fleet was not run.
Phones that saturate a gateway's network are paced, which delays their messages by seconds, so size for their peak.

### Faults

`failover.toml`, one run each. No publish was lost, refused or of unknown outcome.

| Fleet and load | Fault | Longest delay of any message |
|---|---|---|
| 63 + 225 machines at 55% of the peak | A broker's host hangs, and is restarted | 0.9 s |
| | A broker's host gets 400 ms of delay | 1.1 s |
| | A gateway's host is killed | 0.5 s |
| | A zone is killed, and 620,000 phones reconnect | **5.5 s**; services paused for 3.1 s |
| 16 + 56 machines at 16% | A zone is killed, and 180,000 phones reconnect | 1.9 s |
| 6 + 6 machines, at 55%, 112% and 157% of the peak's load per gateway | A zone is killed, and each other gateway gets 4,100, 8,400 and 11,800 phones | 0.5, 1.5 and 1.5 s; services paused for at most 0.6 s |

Only the last row has the SDK's present reconnect. Its machines, of 3 cores, saturate at 60,000 packets/s or more. At 157%, the remaining gateways sent 39,000 packets/s, and 59,000 while
the phones reconnected. So the limit of 2 s held with a third of the packet rate free after the loss; less was not tried.

A killed host's shards have two replicas until its **repair** ends. Each row is one run on machines of 8 cores, and every publish was acknowledged.

| Hosts; publishes/s | Stored per host | Repair, from the kill | Copying its share back |
|---|---|---|---|
| 6 in three zones; 75,000 | 14.5 GB of 16 KB messages: 48% of `--memory-limit`, a full window | 20 s | 37 s, at 410 MB/s |
| 24; 600,000 | 8.5 GB | 19 s | 46 s, at 190 MB/s |

In the first row, no subscriber paused for more than 0.4 s. All other hosts copy at once in a repair, but a return is limited by one host's network.
