# Detours and other bytes that a full link does not need

## Problem

A zone returns to survivors whose links are nearly full ([DSN-1b](bugs/bug-DSN-1b-late-return-on-capped-links.md)). The return adds about 12% for some seconds, which would be a queue of under a second. Deliveries paused for up to 20 s instead.
A build that counted each node's bytes by frame type and second showed where the rest came from.

| Bytes | Simulator, links of 148 kB/s | Real processes, inputs of about 600 kB/s |
|---|---|---|
| The backfill, from sources that already queue for 200 to 400 ms | 8 to 24 kB/s of each output | Up to 230 requests per second, and TCP's acknowledgments of the replies |
| Results that a slow commit point also sends to both other members | 7 to 11 kB/s of its output | Negligible beside payloads of 2 kB |
| Proxied proposals | 2 to 5 kB/s | 40 to 140 kB/s at the leader, and as much again at its followers |
| The log that a new leader repeats from its base | 19 to 40 kB/s of its output | 25 to 165 kB/s of a survivor's input |

All four grow once a link is full, and go to that link or to the next fullest.

## Design

| Rule | Reason | Where |
|---|---|---|
| A gateway announces a slow broker only if its round trip is six times the broker's own median | A queue at the host delays a proxy and a relayed result as much. The median is in each heartbeat already | `peer/link/detour.go` |
| Beside live replication, a backfill asks a source with a queue only for its least share | The backoff learns only from replies, and each step of a refill starts without one | `broker/backfill_backoff.go` |
| A new leader probes a follower with a queue before it repeats over 4 KiB | A follower that is held back keeps the log's base far behind, and the other one usually has those entries | `broker/replica/progress.go` |
| A follower forwards only for a gateway that is local or has its offer | A previous leader forwarded its whole input queue, which the gateways had repeated in the new term | `broker/proxy.go` |

A link has a queue while its round trip exceeds its shortest of the last 5 to 10 s by 20 ms plus the peak that three quarters of the hosts reach.
[An earlier trial](repair-pacing.md#sources-that-are-nearly-full) of that rule was rejected, since noise could hold a backfill for good. Here, common noise raises the limit, and a lasting delay becomes the shortest round trip.

## What each part gains

`TestZoneReturnsOnNearlyFullLinks`, on the same seeds:

| Variant | Seeds above 2 s | Longest delivery, s | Failed publishes |
|---|---|---|---|
| Before | 7 of 12 | 0.4 to 20.3 | 16,555 |
| No proxy for any slow leader | 5 of 12 | 0.5 to 11.0 | 6,392 |
| No relayed result for any slow link | 6 of 12 | 0.6 to 15.3 | 18,459 |
| Neither | 1 of 12 | 0.6 to 2.5 | 0 |
| Only the backfill's rule | 2 of 12 | 0.3 to 10.1 | 12,769 |
| That, also for a receiver's own queue | 3 of 12 | 0.5 to 10.5 | 4,229 |
| Only the detour's rule, with a factor of 2 | 2 of 24 | 0.4 to 4.5 | 0 |
| **The detour's and the backfill's rules** | 0 of 24 | 0.4 to 1.2 | 0 |

Real processes ran DSN-1's scenario with the zone down for 8 s, and a cap that the fullest input used to 95 or 96% before the fault. Three or four clusters shared three to five cores of a busy machine, so single rows prove little.

| Variant | Runs above 2 s | Longest pause, s |
|---|---|---|
| Before | 1 of 3 | 1.4 to 14.6 |
| Both rules, with a factor of 2 | 5 of 10 | 0.4 to 8.2 |
| With a factor of 6 | 2 of 11 | 0.3 to 10.7 |
| That, and every new leader probes first | 2 of 6 | 0.5 to 9.4 |
| **All four rules** | 1 of 8 | 0.3 to 2.6 |

**Wrong guess.** I expected one queue to delay all of a host's links alike, as in the simulator. With TCP, the gateway's connection is the heaviest and took most of the backlog: 200 ms beside about 100, and later 2 s beside 150 ms. A factor of 2 therefore kept the proxies.
The second case still gets them, as a fairly shared cap needs.

Probing always was rejected because it adds a round trip to each failover on a distant network.

## Cost

- A link that is slow for one gateway is not bypassed below six times the broker's median round trip. That median's peak is remembered for a few seconds, up to 250 ms.
- With the first two rules, the mean pause of 305 simulated runs with one slow broker or link went from 565 to 569 ms. On 30 seeds each, three bottlenecks in a row went from 560 to 511 ms, and a fair cap of 1 Mbit/s on an input from 703 to 734 ms, with a longest of 1.25 s instead of 1.01.
- A failover takes one more round trip if every follower has a queue and the log is above 4 KiB.
- **Not resolved:** the rules may lengthen [DSN-2](bugs/bug-DSN-2-two-slow-hosts-in-different-zones.md)'s pause on real processes. These runs preceded [its own later fix](second-slow-host.md), on five busy cores.
  With three clusters, 1 of 4 runs paused for 16 s. With six, the median of nine runs was 1.85 s, and 1.13 s without the first, third and fourth rule.
  With eight, 13 of 28 runs with the third or the fourth rule paused for over 5 s, and none of 4 without both. Removing those two made one seed of `TestZoneReturnsOnNearlyFullLinks` pause for 2.7 s, so they stay.
