# Scaling to 1,000 machines

## Problem

Everything had run on one host. The question was what breaks at 30, 100, 300 and 1,000 separate VMs. `docs/capacity.md` has the
resulting figures. This file has the bottlenecks in the order in which they appeared. Every figure is a single run, and the
build changed between fleets: 47bb1e2 (30 and 100), 7c73df9 (300), 7ca05be (1,000). The runs cost about 600 core-hours.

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

## Open

- **The loss of a zone pauses delivery for 7.7 s** (15 s in the benchmark), and its return for 6.7 s. A third of the clients
  reconnect, a third of the shards elect and all of them repair, on a network that was already saturated. The shares of these
  were not separated. At 100 machines and scale 0.03, `verify` saw 2.1 s.
- **A stall after a broker's restart.** At 1,000 machines, from 16 to 61 s after the silent broker was restarted, 2 to 50
  publishes per second had an unknown outcome and 117 were refused, and one topic paused for 7.7 s. So few suggest one shard or
  one link. The nodes' logs of that run were not kept, and the cause is unknown. It may be a fault in Hivelane.
- Gateways connect to each other for relays and close the link a minute later: about 40 times per gateway in one run, each logged as a lost peer.
- The benchmark's report for the faults at 100 machines is missing, because the driving script ended it after 150 s. `verify`
  finished there: nothing lost, 94 pauses above 2 s. At 300 machines and scale 0.06 both finished with nothing lost.
