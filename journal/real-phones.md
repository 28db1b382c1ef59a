# Real phones in the benchmark

## Problem

Every published run had clean sessions without wills, and plain subscriptions instead of consumer groups. A model reviewer estimated that three million phones with sessions and wills would add
400,000 to 660,000 log entries per second, and a stress test saw thousands of wills for phones that were reconnecting. The benchmark could show neither.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Several subscriptions on one phone | A group with `phones_of` adds one to the phones of other groups, so each keeps its own latency and audit | One group of 3 million phones. Those on trips would share generator processes with the largest fan-outs, which [distorts their latency](benchmark-generator.md) |
| A driver's publishes | On a second real phone without subscriptions, as in `peak.toml` | On the subscribing phone. Its offline time would count as the rider's pause |
| Resume | By the session alone | A new SUBSCRIBE with `after`, which would hide a session that has lost its cursor |
| Tokens | One subject per phone, signed in the generator | One shared token. Limits and memory are per subject |
| Who reads the wills | Each process reads those of its own phones, so one clock times both sides | One reader, whose verdicts would depend on the workers' clocks |
| Which connection a will is for | Its payload has the number of the CONNECT | Matching by time, which cannot tell a late will from the next one |
| Order in a consumer group | By the members' receipt times, and by position within the clock error | By fencing token. That trusts the server, and misses a successor that overtakes its predecessor |
| Log entries | The brokers' counters at both ends and before each fault | A scrape per second, which interrupts the event loops |

A will is permitted, required or false. It is required if the absence outlasted the delay by 2 s plus the longest latency above 1 s, and by at least 47 s around a server fault. It is false if it comes over `response_timeout_s` after the return. A broken connection counts from 2 s before the phone noticed it, or from two keepalives. Between the delay and the margin the audit accepts both outcomes.
Around a server fault that span is 47 s, so `real-phones-failover.toml` requires a will only of the phones that stay away for 60 s.

**Wrong guesses.**

- The first version required every will within 2 s of its time. Then the whole machine stalled for 5 s in page faults, three phones returned before their overdue wills, and the run was "incorrect".
  The margin now grows with the longest latency, so such a run only fails its pause limit.
- That latency was first added to the 47 s. A pause of 4 s then left a run with 224 wills and none required. The larger of the two now applies.
- Wills of phones that dialed in time were first counted as a handshake backlog. The first 50 were of phones that had not noticed a silent host. The count now covers both.

## Planted faults

| Check | Fault |
|---|---|
| Missing, early and repeated wills | 20 histories in `audit`, and a fake server under the whole generator |
| Lost sessions and false wills | Real servers with `--max-session-expiry 1s` |
| Stray messages | Packets of another phone's topic |
| Consumer groups | Skipped, overtaken and renumbered messages in `audit`; a fake server that drops and repeats |
| Wildcards | A fake server that drops each phone's first message |

## First runs

All servers shared one core of a busy machine, with 32 shards, so these runs say nothing about capacity. Each ran once. None lost a message or a session, or had a false or missing will, apart from the stalled one above.

| Run | Phones | Publishes/s | Log entries/s | Pause of services, groups, phones |
|---|---|---|---|---|
| `real-phones.toml`, d4d5e483 with `--no-shard-keys` | 1,700 | 752 | 1,257 | 0.03, 0.03, 0.04 s |
| `real-phones.toml`, with shard keys and before any change to the sessions' renewals | 1,700 | 752 | 1,262 | 0.02, 0.03, 0.04 s |
| `real-phones-failover.toml`, 429 wills of which 72 were required | 3,400 | about 1,530 | 2,926 | 0.94, 0.94, 4.6 s |
| One of three gateways is killed, and 224 phones reconnect | 680 | | | 0.05, 1.07, 1.43 s |
| The same with 1,121 | 3,400 | | | 0.08, 1.15, 2.73 s |

The phones' pause includes their own wait of 1 s, and grows with the handshakes per core. The 120 groups do not scale down, so their entries are a large part of these counts.
A further run had eight faults of all kinds in 95 s, far more reconnects, and trips of 30 s. It was correct too.

## Capacity

The aim was scale 0.075 on 20 cores, with small topics under 5 ms and surge topics under 50. The first runs had 15 ms at 0.03 and 31 ms at 0.05, and were overloaded at 0.075.

**The cause was the brokers' garbage collector.** Sessions and wills are heap objects, so a broker had 180 MB to mark at 0.05, and it made 45 MB of garbage per second. It marked for 500 ms of every 5 s, in slices of
over 10 ms, and a message passes at least two brokers. A gateway marked for 150 ms of every 16 s. I first suspected the gateways, which a profile with one gateway and idle brokers had suggested.

| Change | Its own gain, in a heap profile of 20 s at a small scale |
|---|---|
| The saver reuses its buffers, in pools by size, and a group's state needs no second buffer | The saver had been half of a broker's garbage. One list of buffers was tried first, and failed with 120 groups, whose home shards are far larger than the others |
| A group's progress is decoded into a slice, with a yield after each group | 35 MB to 8 |
| A record is overwritten in place | 7.5 MB to none. Its value is still copied, since results alias it |
| A gateway's batches and session records reuse their buffers | 32 MB for the batches and 12 for the records, of 169 |
| No TLS read that finds no record | A gateway's 15 MB to 5, at three quarters of the load. A broker's 23 MB stayed |
| The loop parks in every mark phase, and not only after a handshake | Not measured by itself |
| A scan of the clients takes 64 per step instead of 256, and `SO_LINGER` is a raw system call | Not measured by themselves |

Each row below is one run of 10 to 24 s on a quiet 32-core VM. The p99 is in ms.

| Build | Scale | Brokers + gateways | Dispatch | Trips | Surge |
|---|---|---|---|---|---|
| Before | 0.03 | 5 + 15, on five hosts | 15; 18 | 16; 17 | 33; 22 |
| | 0.05 | The same | 31; 32 | 25; 27 | 68; 61 |
| With about half of these changes | 0.05 | The same, on a VM that paused for up to 73 ms | 209 | 216 | 232 |
| | 0.05 | 6 + 14, on three hosts | 18 | 14 | 45 |
| | 0.05 | 9 + 11, on three hosts | 12 | 5.4 | 75 |
| With all, and a second generator process for the services | 0.03 | 9 + 11 | 3.0 | 2.5 | 28 |
| | 0.04 | 9 + 11 | 2.2 | 2.9 | 53 |
| | 0.075 | 6 + 15, on a VM that paused for up to 63 ms | 277 | 1,070 | 1,141 |

On that last VM, three runs at 0.035 had a worst small topic of 201, 19 and 4.9 ms, with pauses of the host of 98, 65 and 0 ms. Only the third passed.

So the layout and the generator changed with the code, and the table does not separate them. The benchmark's own choice of layout gives brokers too few cores, since it does not count their sessions.

**0.075 was out of reach on 20 cores.** Its 253,000 connections need 14 gateways under a limit of 20,000 files, which leaves 6 brokers, and those missed 5 ms at 0.05. The surge topics depend on the number of
gateways, since each delivery is a write of about 11 µs. Not built: records without pointers, which would shorten the marking.

**Faults.** `real-phones-failover.toml` at 0.02, with its faults twice as fast, was correct: 18,076 broken connections, 4,401 wills, and none of them for a phone that had dialed in time. Services paused for 0.35 s.
Phones paused for up to 6.5 s, which **misses** 2 s. At scale 0.001 on two cores it was 3.8 s, at the kill of a machine.

## Where the time goes

A profile of 21 s at scale 0.027 on three hosts, each with one broker and two gateways. A gateway then has 15,200 connections, as at 0.063 on 20 cores. The build had the first four changes of the next section.
The VM was busy, and its calibration loop took 1.7 times as long as on a quiet one, so the shares are more reliable than the microseconds. Times are per connection and second. Gateways were 73% busy and brokers 77%, and the rest was spinning.

| Gateway | Share | µs | | Broker | Share | µs |
|---|---|---|---|---|---|---|
| **Kernel: writes** | 35.5% | 17.1 | | **Kernel: writes and reads** | 33.3% | 8.4 |
| **Kernel: reads**, of which 60% are PUBACKs | 6.9% | 3.3 | | Kernel: other | 6.2% | 1.6 |
| Kernel: epoll, interrupts, page faults | 6.1% | 2.9 | | Replication | 15.2% | 3.8 |
| Kernel: `SO_LINGER`, twice per delivery | 2.4% | 1.2 | | Event loop, rings and links | 10.6% | 2.7 |
| Event loop, scheduler, timers and rings | 11.4% | 5.5 | | Session saves, wills, pins and holds | 10.0% | 2.5 |
| TLS records | 6.3% | 3.0 | | TLS records | 5.8% | 1.5 |
| Deliveries of topics | 6.0% | 2.9 | | Wildcards and the groups' feeds | 5.7% | 1.4 |
| Handshakes and closes, 22 per second | 4.6% | 2.2 | | Storing messages | 4.3% | 1.1 |
| Publishes | 4.4% | 2.1 | | Saved state | 3.1% | 0.8 |
| Services and groups | 4.2% | 2.0 | | Collector | 3.1% | 0.8 |
| Session saves and holds | 2.9% | 1.4 | | Catalog, and the groups' backlogs | 2.0% | 0.5 |
| Handling PUBACKs | 2.8% | 1.4 | | Coordinators | 0.8% | 0.2 |
| The scan for lagging clients | 2.5% | 1.2 | | | | |
| Wildcards | 2.2% | 1.1 | | | | |
| Churn: SUBSCRIBE and UNSUBSCRIBE | 1.4% | 0.7 | | | | |
| Collector | 0.3% | 0.1 | | | | |
| All | | 48 | | All | | 25 |

**The limit** is the kernel's time for one write and one read per publish and per delivery at QoS 1. A connection needs 0.94 of each per second, at 17 and 3 µs on this VM. On loopback a write includes the receiver's half of TCP.
So a gateway takes 2.4 times its limit, and no item of ours is above an eighth of it. A broker's writes are batches, whose number falls as its load rises.

**The mean was not what limited the scale.** Most seconds had a p99 of 1 to 3 ms, and a few had 50 to 900. These were the causes, the largest first.

| Cause | Measurement | Change |
|---|---|---|
| The gateway paced its phones | A collection or a fan-out made one socket wait for 40 ms while the demand had risen. Deliveries to phones were then held for 750 ms or more, for 3 to 5 s | Only a wait that five ticks in a row find counts |
| Collections | A gateway marked for 65 ms and a broker for 130 to 210 ms, spread over up to 0.6 s in slices of up to 14 ms, every 15 to 25 s. A message passes four nodes | The headroom grows with the marking time, up to the memory limit |
| Garbage | A third of a gateway's 6.7 MB/s was session records | They are built in one reused structure |
| Cache misses | A read passed through six objects of `crypto/tls`, each found through the one before | They are loaded together, before the system call |
| The measurement of 120 groups' backlogs | Every 10 s each broker decoded a megabyte of JSON for 10 ms at a time. That second's p99 was 15 ms | The decoder yields. The scan of the clients is also 2.5 times less frequent |
| A fan-out's PUBACKs | Their reads took turns with the fan-out's writes | They are read afterwards, for clients that never publish |

**Results** on 20 cores as three hosts with 6 brokers and 14 gateways. Each row is one correct run of 20 s, with p99s in ms. "Host" is the longest pause of the VM itself.

| Build | Scale | Trips | Dispatch | Inboxes | Surge | Host |
|---|---|---|---|---|---|---|
| The first four changes, with too little headroom | 0.05 | 6.9 | 6.4 | 11 | 47 | 7 |
| | 0.0625 | 3.0 | 3.7 | 6.1 | 84 | 0 |
| | 0.075, with 15 gateways, so that two nodes shared a core | 41 | 14 | 30 | 188 | 80 |
| All but the last | 0.0625 | 4.5 | 4.5 | 5.7 | 74 | 5 |
| **All** | 0.0625 | 3.7 | 4.1 | 6.3 | 56 | 9 |
| All, and the longer turn below | 0.07 | 8.9 | 10 | 13 | 69 | 6 |

So 0.0625 misses narrowly, by its inboxes and its surge. Most inboxes are on the phones of the surge topics, whose generator processes lagged by 8 ms at the p99.
The prefetch by itself lowered a gateway's user time per kernel time by 9, 5 and 12%, in three pairs that ran side by side. That is about 3% of the gateway. The first three changes were not measured apart.

A later series alternated 098370e4 with all changes, at 0.055. Its VM had up to 15% of steal time, so it **shows nothing** about the code.

| Build | The worst small topic | Surge | Steal time | Host |
|---|---|---|---|---|
| 098370e4 | 216, 35, 19 | 292, 74, 90 | 5, 1, 1% | 55, 28, 29 |
| All changes; the third run lasted 120 s | 38, 171, 14 | 95, 222, 52 | 5, 15, 0% | 61, 83, 66 |

**What stands in the way of 0.075.** The surge. Its largest topic then has 1,430 phones per gateway, and by the profile above, scaled to a quiet VM's 12 µs per write, a gateway's other traffic takes about 55% of its core.
In the remaining time the kernel's writes alone need 38 of the 50 ms, and our code and `SO_LINGER` add about half of that. More gateways would help, but 3 brokers and 17 gateways collapsed at 0.0625, with a p99 of 13 s (one run, correct).

**What did not work.**

| Attempt | Result |
|---|---|
| Headroom by the runtime's `/gc/scan/heap:bytes` | I expected that to be most of the heap. It is 45 of a gateway's 160 MB, and no more on a broker that marks three times as long |
| Shorter slices of the marking | By the runtime's source, one processor gives slices of 7% of the cycle's age, and nothing can preempt them. Four processors give a dedicated worker, but its thread would need a lower priority, which a process cannot raise again. Not built |
| A turn four times as long for fan-outs | Surge p99 52 instead of 56 ms, and trips 4.4 instead of 3.7, in one run each. Not committed |
| Handshakes without pauses once they have waited 100 ms | No gain ([handshakes.md](handshakes.md#a-storm-on-a-busy-core)) |

**Costs.** At 0.055, a gateway reached 540 to 660 MB in 20 s instead of 310, and 760 MB in 120 s. A broker reached 690 to 810 MB instead of 590 to 660. `--memory-limit` bounds both. While a heap grows, each new huge page can cost a hypervisor's page fault of 10 ms, so the benchmark's reserve now includes that growth.
A collection is as slow as before, and only rarer. A client that has never published waits up to 100 ms longer for a SUBACK during a fan-out.

### What the headroom costs

The added headroom is the whole reason for a gateway's doubled memory. With 13,500 phones its live heap is about 200 MB, of which half belongs to `crypto/tls`, and it makes 3 MB of garbage per second. The handshakes of the start already
fill whatever the collector allows, and the runtime keeps those pages. To test the bound, one gateway had `--memory-limit 1GiB`, 13,500 connections and about 200 reconnects per second for 40 s. The three runs were side by side, once each.

| The collector's percentage | Peak resident memory | Small topics, p99 |
|---|---|---|
| `GOGC=100`, as before | 484 MiB | 7.6 ms |
| By the marking time | 926 MiB | 2.5 ms |
| `GOGC=600`, the most that the marking time can set | 983 MiB | 2.5 ms |

So the limit holds, and without the headroom this load misses 5 ms. It stays. An operator who prefers the memory sets a lower limit or `GOGC=100`.
Three nodes with all roles and a limit of 700 MiB, which was too small for their phones and messages, reached 730 to 756 MiB. That is within the documented 10% plus 64 MiB. They refused subscriptions, and 1,694 subscribers stayed offline, so that run was not correct.

### A second profile

At 41f1ee7c, with 13,500 connections per gateway, the spinning took 42% of a gateway's samples. Of the rest, the kernel's writes and reads were 41%, and `SO_LINGER` was 4%. No other function of ours took 2% by itself.
`SO_LINGER` stays, since it keeps [two stock clients](bugs/bug-K33-tls-clients-stop.md) alive after a crash. Setting it only after a fan-out would reset Paho's connections in a crash during one. So no small change is left that would move the scale.

I expected all roles on each of the 20 nodes to shorten the surge, since 20 cores then share its writes. At 0.0625 it had 86 ms and small topics 18, against 56 and 9.0 for 6 brokers and 14 gateways (one run each, on a VM with pauses).

Three runs of fe42c625 at 0.055 had 7.4, 5.0 and 4.3 ms, and a surge of 49, 47 and 43. Only the last passed. The worst small topic was always the inboxes, and trips had 4.8, 2.7 and 2.1 ms. The slowest run's virtual CPUs waited 37 s for the hypervisor, and the fastest one's 2 s.

## The pause of phones after a kill

In the timeline of the run at 0.001, the long pauses follow the two faults that kill a gateway. So I ran only those, 12 s apart and for 5 s each, at 0.02: 5 brokers and 15 gateways on 20 cores of a quiet 32-core VM.
A temporary patch made each phone log its dials, the end of its TLS handshake and its CONNACK. A second patch made it dial a random other gateway first. Each variant ran once, and both were correct.

| Fault | The phone dials | Phones | CONNACK after the fault: median, last | Attempts that timed out after 5 s |
|---|---|---|---|---|
| A machine with three gateways | The next address | 13,451 | 3.9, 7.6 s | 1,883 |
| | A random one | 13,451 | 1.9, 3.4 s | 0 |
| Then one gateway | The next address | 8,483 | 6.8, 11.8 s | 4,224 |
| | A random one | 6,054 | 1.5, 2.0 s | 0 |

The second fault hits a gateway that has taken phones in the first, so its counts differ. Services paused for at most 0.14 s.

| Step | Time, with the next address |
|---|---|
| The phone's own wait, and the generator's delay | 1.1 to 1.4 s at the median, and at most 1.7 s |
| **The handshake backlog** | Up to 4.7 s per attempt |
| From the handshake to the CONNACK | 0.26 s at the median, which matches `releaseTimeout`, the wait for the dead gateway's connection; at most 0.8 s |
| From the CONNACK to the delivery | Not logged. The longest pause, 11.74 s, was no longer than the last CONNACK, 11.78 s |

The rows are from the two gateways and the two generator processes per fault that I printed.

**The cause is the backlog of one core.** The generator's phones take the next address, so all 4,500 of a gateway go to the same other one, while most gateways get none. That core finished about 4,000 handshakes in 4.7 s,
or 850 per second beside its traffic. The oldest, which a [long backlog serves last](handshakes.md#classes), timed out and queued at the next gateway. The SDK orders its addresses at random, and the balancer takes the hosts in turn, so neither does this.

**Spreading does not reach 2 s either.** The wait of 1 s and `releaseTimeout` leave 0.75 s, or about 640 handshakes per core, and the machine's kill gave each surviving core about 1,100.
That is the limit that the [sizing procedure](../docs/capacity.md#sizing) describes, so there is no new known issue.
The generator now spreads its phones, since real ones come through a balancer or DNS. That makes the workload easier: the shorter pause is a change of the generator, and no gain of the product.
Not tried: to end `releaseTimeout` early when the previous gateway is known to be dead, which would save up to 0.25 s.

At 0.005 on five shared cores of a busy machine, spreading gained nothing: 5.5 and 6.1 s without it, and 5.6 and 7.2 s with it. Three gateways that share their cores have no idle one to spread to.
