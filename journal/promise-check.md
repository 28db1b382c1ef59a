# The independent promise check

A model that wrote none of the product checked the [guarantees](../docs/guarantees.md) on real processes. The full check ran on befb40b.
It found a deadlock of the catalog, so a shorter one followed on 7773169, which has that fix, a fix for consecutive slow hosts,
and changes to the catalog's route searches, stop notices and event history.

On those two commits, no checked record has a lost, reordered or wrongly repeated message, or a delivered one that was refused.
**The 2 s limit of P5 does not always hold:** a slow machine paused deliveries for 4.0 s on 7773169.

## Method

The checker is a program outside of this repository. It uses the public SDK and shares no checking code with `hivelane verify`.
It runs `hivelane serve` hosts in a private network namespace, injects faults with signals and `tc`, records each publish, outcome,
confirmation, delivery and gap notice, and checks the record afterwards.

| Promise | Clients | Rule |
|---|---|---|
| P1 | SDK, MQTT and HTTP publishers; a final read of each topic | Each acknowledged message within the window is there. No refused one is delivered. |
| P2 | All | Positions and messages map one to one, without gaps, in each publisher's order. |
| P3 | Permanent subscribers, a filter, 200 new subscriptions per second | Each gets every message that was published after its confirmation. |
| P4 | Positions, cursors and checkpoints that resume on a new connection every 1.5 s | Nothing is missed. |
| P5 | Permanent and new SDK subscriptions | No pause exceeds 2 s. Beyond f, each loss has a notice. |
| MQTT | 14 reconnecting sessions and 10 QoS 2 publishers; `mosquitto_sub`, Paho Python 1.6.1 and MQTT.js | Nothing is missed or reordered, and at QoS 2 nothing is repeated. |
| HTTP | Requests that are repeated with their `Idempotency-Key` on random hosts | One copy, at one position. |
| Groups | A healthy group, and one whose handlers are slow, fail, hang, ask for retries and leave | Each message succeeds in order or is a dead letter. Only a message that always fails is one. Concurrent calls on a topic have distinct fencing tokens. |
| Stored state | 300 retained messages; an idle session, checkpoint and group; a retention rule; a ban | Each still has its effect, and the idle consumers get exactly their backlog. |

The 17 random faults kill, pause, starve, isolate, restart or wipe a host, kill or pause one node, drop a host's peer traffic in one or both
directions, cut one link or port, or cap a host to 2 Mbit/s. The next one starts when the cluster is healthy.

The checker detected all of 21 corruptions that were planted in a passing record: losses for each kind of subscriber, reorderings,
duplicates, a delivered refusal, a needless dead letter and a pause of 2.1 s.

Up to 15 runs shared one machine of 32 cores with other work, at a load average of 14 to 150. That lengthens pauses and lowers capacities.

## Runs

All hosts had trunks. A violation is one of any rule but the pause.

| Commit | Run | Duration | Acknowledged | Deliveries | Longest pause | Violations |
|---|---|---|---|---|---|---|
| befb40b | f = 1: 6 hosts of 4 nodes and a gateway host, TLS, 332 faults | 31 min | 1,568,873 | 17,113,744 | 1.85 s | 0 |
| befb40b | f = 2: 6 hosts of 2 nodes and a gateway host, TLS, 196 pairs of faults | 31 min | 1,497,320 | 16,616,411 | 1.94 s | 0 |
| befb40b | 4 hosts and 2 gateway hosts, TLS | 4 min | 219,298 | 2,496,232 | 1.75 s | 0 |
| befb40b | Brokers at 70 to 76% of their memory limit | 3 min | 121,055 | 1,398,792 | 1.67 s | 0 |
| befb40b | Messages of up to 1 MiB | 3 min | 103,493 | 852,491 | 1.50 s | 0 |
| befb40b | Faults while all peer traffic shares 130 Mbit/s, of which it uses about 100 | 2 min | 126,084 | 1,478,965 | 1.24 s | 0 |
| befb40b | The same with 40, and then 8 Mbit/s | 3 min | 120,845 | 1,531,195 | 19.5 s | Not healthy until the cap ended |
| befb40b | Faults while 6 nodes on one CPU are offered 400,000 unrecorded publishes/s | 2 min | 63,213 | 769,530 | 8.8 s | 0 |
| befb40b | Two or all of three hosts paused or partitioned, for up to 34 s | 2 min | 37,324 | 475,343 | 34.5 s | 0 |
| befb40b | Two and then all of three hosts killed | 1 min | 25,430 | 276,107 | 9.4 s | 0; losses had notices |
| befb40b | 7 separate VMs of 4 nodes: power loss, partitions, a delay, a pause and a cap | 280 s | 379,959 | 3,988,676 | **2.64 s** | 0 |
| befb40b | Upgrade, with the SDK of 4feb343 | 2 min | 100,812 | 1,184,825 | 0.40 s | 0 |
| befb40b | Upgrade, with the new SDK | 2 min | 109,958 | 1,253,923 | 1.22 s | 0 |
| 7773169 | Upgrade, with the SDK of 4feb343 | 2 min | 97,229 | 1,132,244 | 0.42 s | 0 |
| 7773169 | Upgrade, with the new SDK | 2 min | 103,236 | 1,204,183 | 1.59 s | 0 |
| 7773169 | f = 1: 4 hosts and 2 gateway hosts, TLS | 4 min | 205,664 | 2,371,594 | 1.33 s | 0 |
| 7773169 | f = 2: 6 hosts and a gateway host | 4 min | 202,914 | 2,346,658 | 1.30 s | 0 |

P5 excludes saturation and more than f failures, so of these pauses only the one on VMs breaks it. An author of the product ran the checker there.

Each **upgrade** starts five hosts of 4feb343 with TLS and the stored state above. Under load it upgrades them, rolls all back, upgrades them again,
finalizes, and restarts the brokers' hosts, with five checks of that state. One run has faults in the mixed cluster, and the other after finalizing.
The SDK, `verify` and 17 other command lines of 4feb343 also worked against a new cluster of befb40b.

`hivelane demo` passed on both commits. `hivelane verify`, for 2 minutes each:

| Cluster | befb40b | 7773169 |
|---|---|---|
| Plain nodes, random seed | Passed | **Failed:** 4.0 s |
| 3 hosts of 2 nodes, random seed | Passed | Not run |
| The same, seed 942767730 | **Failed:** 5.3 s | Passed |
| 6 hosts of 4 nodes | Passed | Not run |

## Failures

| Failure | Evidence | State |
|---|---|---|
| **The catalog deadlocks** | After a 6 s partial partition, its leader logged "leadership transfer in progress" until the run ended. In another run, one host was paused for 5 s, and a second then restarted with an empty disk and had not rejoined after 10 minutes. Neither run's record was checked. | Fixed in e41fc44 |
| **Two slow machines in a row** | `verify --duration 2m --seed 1969952071` on 7773169 paused for 4.0 s, at a load average of 106. It capped a broker under 1 s after another, and that broker never became degraded. The pause of 5.3 s was [a similar case](node-health.md#two-slow-hosts-in-a-row). | The 5.3 s are fixed; the 4.0 s are open and not traced |
| **A delayed host** | On VMs, 600 ms on all of a host's output, also to clients, paused 44 topics for up to 2.64 s. | Not traced, and not repeated on 7773169 |
| Recovery from an overload | After 20 s at 500,000 publishes/s, a script permits failures for 10 s. 477,120 came later. In two runs on earlier commits, they were refusals while the SDKs' backlog drained for 25 to 30 s. | Open |
| Goodput while nodes are stopped for a quarter of the time | 229,000 of 450,000 publishes/s with nodes 31% idle, where a script permits 8%. At a load average of 17, 79a7e56 had 239,000 and 10.2%, and 4feb343 had 283,000 and 8.5%, in one run each. | Open |
| Long congestion starts repairs | At 40 Mbit/s, 464e07c had 1,002 of 1,024 shards unavailable and 474 moving. Three samples on befb40b had none unavailable and up to 14 moving. | Reduced, in one run |
| A shared subscription outlives its last session | A new member got 10 earlier messages, unlike in MQTT 5, section 4.8.2. | Documented behavior |
| A new group gets several gap notices | Two instead of one. | Documented |
| A needless dead letter | One, in `verify` on 464e07c with seed 942767730. | Did not recur after 0a07945 |
| A QoS 2 publish stored twice | After an outage of 2 minutes, on an earlier commit. | 7f920b0 raised the limit to 3 minutes; no later run had such an outage |
| Paho Python 1.6.1 stores a QoS 2 publish twice | In three runs. After a failed reconnect it repeats the PUBLISH after its PUBREL, also against a mock server. | Documented; the checker now corrects that state in Paho |
| `mosquitto_sub` with TLS exits when its gateway is killed | It missed nothing once restarted. | Documented |

The catalog's deadlock is in the pipeline of hashicorp/raft 1.7.2. After one failed response, the goroutine that replicates to a voter can block forever,
while heartbeats continue. A leadership transfer to that voter can then hang too, and the loss of another voter leaves no quorum for a commit.

| Targeted scenario | befb40b | Without pipelining |
|---|---|---|
| A partial partition of the leader during placement changes | 3 of 4 clusters stopped; all 4 had blocked goroutines | None of either in 16 rounds |
| A paused host, and then a wiped one | 1 of 2 clusters stopped | None in 12 rounds |

## Reproductions of earlier faults

The scripts that reproduce the faults of the last two releases ran on befb40b as well. With the runs above there were 154 jobs, of which 136 exited with 0.
Eleven of the other 18 are in the tables above. One expects brokers to refuse to start, which they did. Six expect behavior that this release has changed:
the three in the first row below, and the three marked with *. Others would pass without checking anything. Adapted copies ran beside the originals.

| Scripts | Adaptation | Result |
|---|---|---|
| Three that kill a broker 6 s after a link between two others breaks | 34 s, since that repair now starts after 30 s. Unchanged, they leave shards unavailable until the broker returns. | Passed |
| Six that read `dead-letter/NAME` | `dead-letter/NAME/#` | Passed, except the shared subscription's |
| The leak of dead letters | Permissions by topic; it now also requires a dead letter | Passed |
| A refused dead letter that blocks a member* | The worker asks for a retry instead of exiting | Passed |
| Two with `sub --group` | `--exec cat` | Passed, except the gap notices |
| Wills* and abandoned groups | `purge --yes`; the banned subject has no rate debt | Passed |
| An MQTT.js worker* | `handleMessage`. An `async` listener still loses messages, as documented. | Passed |
| Three simulator tests | The new internal API for batches; the original no longer compiles | Passed |

One rule of the checker was wrong. Beyond f, it expected an MQTT session to end before its next message, but a session first gets its remaining messages
for up to a minute. It now requires the end within that minute. This change and the adaptations had no second review.

## Not covered

- P6, the target's scale, and the 30 minute runs and most scripts on 7773169.
- Delay on hosts with trunks, except in `verify` and on the VMs; random packet loss; clock steps; a reboot.
- Wills under faults, and pauses as MQTT clients see them.
- Outages of all of a group's handlers during faults: that run passed on an earlier commit, and on befb40b it met the deadlock. `verify` has short ones.
- The example programs of 4feb343, and the move from bc64e2f.
- `verify` prints only its first 20 violations. Those of its two failed runs were pauses, and their totals rose only during that fault.
