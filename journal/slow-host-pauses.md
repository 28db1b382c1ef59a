# Pauses above 2 s with slow hosts

## Problem

At 37a9552, three of 100,008 random seeds paused for 2.1 to 2.8 s, and about 1 run in 100 failed in five scenarios. Real processes
paused for 4.0 s with two capped brokers in a row, and for 2.6 s with 600 ms of delay on a VM. Each simulated failure was traced with a
log of every node's round trips and verdicts at each tick.

## Causes and fixes

| Case | Cause | Fix |
|---|---|---|
| Seeds 7005438 and 7012040 | A catch-up page of up to 128 KiB filled a capped link. Its size then made the host "saturated", so nothing avoided it. | Pages start at 8 KiB and double. After a late one they restart on another replica. |
| Seed 7042345; the delayed VM | Each new session took 400 ms of the delay for its distance, and timed out before its first heartbeat. The host alternated between healthy and degraded. | A host's distance and vote outlast its sessions. A new session may be silent for 1.2 s. |
| Three bottlenecks in a row, seed 104 (4.3 s) | The previous host's late report and the next one's formed a majority for congestion. | A node with fast links to half of the hosts is not congested. |
| The same, seed 88; overlapping caps, seed 32 | A fault passed for an overload. One broker's opinion was enough for all gateways, and a rise of 5% is noise at a low rate. | Most machines must agree, and the rise must exceed the noise. |
| A fair cap of 2 Mbit/s, seed 54; a cap of 1 Mbit/s, seed 20 | The cap ended each session before its round trip had been slow for 500 ms, so some brokers never quarantined the host. | Heartbeats name the slowest host, and two machines decide for all. A second timeout in a row confirms a suspicion. |
| A cap of 4 Mbit/s | Bulk reads, or a queue that took seconds to grow from 30 to 100 ms. A message passes it twice. | The pages; and on a fast network, a queue of 20 ms for 1 s is slow. |
| A lost zone with 200 ms of jitter | Two pre-votes crossed after half a round trip. Each candidate granted the other's and gave up its own. | A pre-candidate defends its campaign for a whole margin. |
| A leader with an unstable link kept leading | The challenger's log was too short. The voter waited for a timeout, and the old leader won. | A voter without which nobody can win campaigns at once. |
| One slow link, seed 1076 | The broker sent results into a new session whose handshake the gateway had not received. | It also relays them until the gateway's first report. |
| Three bottlenecks, seeds 1034 and 1212 | A recovering voter suspected every candidate. The second slow host of three was its own baseline. | Both now allow for a host that is known to be slow. |

The commits run from 8fbf447 to 9fde8f9.

| Scenario: failures; longest pause | 37a9552 | After |
|---|---|---|
| The three seeds | 2,823; 2,768; 2,109 ms | 82; 392; 48 ms after the first changes, which also alter the schedule |
| `TestFairlySharedCapOnOneBroker` | 1 of 362; 2,420 ms | 0 of 602; 1,356 ms |
| An output cap of 4 Mbit/s, with the bulk reads restored | 3 of 60 | 0 of 800 |
| The lost zone with 200 ms of jitter, whose limit is 3 s | 5 of 110; 3,222 ms | 0 of 250; 2,858 ms at first, but **[12 of 100](#what-remains) at 22fe57e** |
| `TestThreeRandomBottlenecksInARow` | 2 of 110; 4,340 ms | **2 of 200; 4,786 ms** |

## A delayed VM

Three VMs of 4 cores ran one host of two nodes for each build, side by side. A fourth ran `hivelane verify --server` at 2,000 publishes/s.
One VM's output was delayed for 6 to 8 s. These are the longest pauses in ms, one per fault.

| Delay | 37a9552 | With the votes and distances per host | Also with the reset (deb5088) | The same with `--trunks 1` |
|---|---|---|---|---|
| 600 ms | 2,077; 1,909; 2,083; 2,278 | 1,476; 1,509; 1,483; 1,490 | 1,312 | 1,851 |
| 850 ms | | 1,977; 1,083 | 1,346 | 1,790 |
| 1,000 ms | | 2,307; 2,238 | 1,530 | **2,054** |
| 1,150 ms | | | 1,837 | **2,417** |

The simulator had at most 1,716 ms, because it does not delay TCP's acknowledgments. Without them the peers stop sending, so the host learned
of its sessions' end only after the delay, and its request to move took as long again. A reset needs no acknowledgment, but a tunnel's end does.
From 1.2 s the SDK's own timeout moves the client.

A rolling upgrade from 4feb343 on these VMs paused for at most 32 ms. The 2.05 s on emulated machines left no record, and were not reproduced.

`verify --duration 2m --seed 1969952071` did not repeat its 4.0 s either: 962 ms on 37a9552, and 1,004 and 1,017 ms now, at a load average of about 60.
Both false verdicts above, of congestion and of overload, would explain it. With only caps that seed paused for 1,342 ms, and three hosts with caps and delays for 1,764 ms.

## What was merged, and what could not be removed

| Before | Now |
|---|---|
| A verdict was adopted from a gateway's report during a challenge, or from the slow host itself | One agreement in `link/agreement.go`. The replicas know no reports. |
| Overloaded and congested, with different effects | One state with two signs |
| A margin, an overload allowance and a congested silence | One margin: three times the queueing delay, or in a congestion the longest round trip |
| Four excuses for a silence | Three: most hosts are silent, the network queues, or this path does |

The code did not shrink, since the fixes added more than this removed. Suspicion, quarantine and the outlier verdict remain separate levels.

| Removed on trial | Result |
|---|---|
| The agreement | 4 of 40 fair caps fail, with up to 5.4 s |
| Congestion from reported medians | A goodput of 0 on a network that has lost capacity |
| Overload from the goodput | The properties that were run pass with equal hosts. With one slower host: 33 quarantines, thousands of unknown outcomes, and a light p99 of 7 s instead of 0.5. `TestOverloadOfUnequalHostsQuarantinesNone` now covers it. |
| The excuse for a large frame | 35 of 40 runs with a large log have too many elections |
| The second timeout | No failure in 80 runs; the p90 of a fair cap was 1,084 ms. Kept for a host that keeps no session. |
| The excuse for a path's queue | The load tests pass, but they drop no packets. Kept for the [timeouts on VMs](node-health.md#results). |

The lag rule of the chains and preemption were not tried. Both scripts for storms pass with both triggers, at f654274.

## What went wrong

- **One state made a test fail.** With a limit of 4 s on any silence, one of 20 runs of a lasting cap ended its sessions and kept a goodput of 17 of 64/s. Without the limit the lowest was 28.
  Another run of 200 failed because a host's queue held back the very reports of the congestion. Its own median now excuses a silence.
- **A standing queue of 25 ms** quarantined the slowest host of a busy fleet with trunks, and the overload that followed had unknown outcomes. At 40 ms, 6 of 500 caps failed.
  20 ms plus three times the baseline passes both.
- **The test of unequal hosts failed for 21 of 24 seeds** after admission was rewritten, which makes the first client wait 0.6 s or more after a step. A slow host with a risen goodput now counts too
  (2 of 16), and a dip must last 500 ms to end the overload (0 of 24). A step from no load is excluded, or a leader that is slow from the start would stay.
- **Pages that kept their size on the next replica** sent about 100 KB to the capped one.
- **Letting a redial replace a backlogged session** changed nothing, and was not committed. Only the broker with the lower ID dials.

## New seeds

| Code | Runs | Failures |
|---|---|---|
| 1791777 | 100 seeds of every scenario, 23,902 runs | 5, each fixed above |
| 6a03dc3 | 20,000 of `TestSeeds`, from 8100001 | 0 |
| adc1291 | 50 seeds of the scenarios for pauses, slow hosts and health, without the three bottlenecks: 5,302 runs | 5, of the first kind below |

## What remains

- At a low rate, a burst or a client that waits for admission can still pass for an overload. At 22fe57e, 12 of seeds 3001 to 3100 of the lost zone with 200 ms of jitter
  exceed its 3 s, with up to 4.0 s. Seed 3043 of a one-way isolation paused for 596 ms instead of 500 at adc1291. Requiring a rise of 250 publishes/s, with a shorter excuse by the node's own median,
  fixes the latter and leaves 6 of those 12. A rise of 500 leaves 2, in which clients wait for admission after the election, but seed 1 of `TestPhonesThatSaturateTheirGatewaysNetworkArePaced` then has 3 dials too many.
- At 9164511, which has the rise of 250, 14 of seeds 3001 to 3200 of that lost zone fail, with up to 4,884 ms. Most are caused by admission: the bucket in
  `ingress/usual_rate.go` holds 32 proposals plus half a second's, which a failover's backlog overflows at a low rate. None of these trials was merged:

  | Trial | Failures; longest pause | Simulator suite |
  |---|---|---|
  | A bucket of at least 256 | 3 of 200; 3,102 ms | `TestOverloadKeepsTheGoodput/phones` fails, with a light p99 of 1.9 s instead of 0.4 |
  | The same, until a client waits | Not run | That test fails, with 1.1 s |
  | The same, only after an interrupted proposal | 9 of 200; 3,901 ms | Passes |
  | Held proposals count as retries | 7 of seeds 3108 to 3187, instead of 8 | Not run |
  | No admission and no overload verdict | 1 of those 80: seed 3121, with 3,045 ms, so it has another cause | Not run |

- About 1 run in 100 of `TestThreeRandomBottlenecksInARow` pauses for over 2 s: seeds 1154, 1368, 1474, 2078 and 2184 at 9fde8f9. In each, the first broker still has a
  backlog of 2 to 9 s when a second becomes slow. The simulator keeps a closed connection's queue, so the first broker learns late that its sessions have ended.
  An outlier could end its own backlogged sessions; that was not tried.
- With trunks, a delay of 1 to 1.2 s on all of a host's output was [fixed later](node-health.md#a-host-whose-acknowledgments-are-delayed) for services.
