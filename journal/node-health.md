# One health state per node

## Problem

At 4feb343, client moves had two detectors and a backoff, accepting and `/readyz` followed neither, and none could tell a slow host from a congested cluster.

| Case | 4feb343 |
|---|---|
| 24 hosts near their limit | 64,000 lost links and 6,400 quarantines; every host was quarantined by some other |
| The largest of three hosts is cut off, or one host's peer ports are blocked | Its clients waited for the whole fault |
| One host is capped, or starved of CPU | Pauses of up to 3.7 s, and of up to 9.6 s |
| One core is preempted for 10 ms of every 100 | p99 of 9 to 11 ms |

## Design

[The architecture](../docs/architecture.md#failure) has the rules, and [the reference](../docs/configuration.md#fixed-thresholds) their thresholds. The reasons:

| Choice | Reason |
|---|---|
| A heartbeat carries its sender's threshold for a slow round trip | A verdict would cross the slow link seconds late. A round trip is the same at both ends, so the receiver can apply the threshold itself. |
| The baseline is the third slowest host | Among 23 congested hosts, some are always far above the median. |
| No backoff between moves | It spanned separate faults. A moved client stays where it is, and congestion degrades no node. |
| A reset follows the request to move | Under a cap, 16 of 23 clients learned of their move from the reset, at most 250 ms after the verdict. |
| Only services leave a preempted node | A reconnect costs a phone more than 10 ms. |

The code did not shrink: about 440 lines were removed and 1,130 added.

## Results

Longest pause in ms, on real processes, at a load average of 40 to 200 on 32 cores. The runs are from several commits of this work.

| Fault | 4feb343 | Now |
|---|---|---|
| Hosts of 5, 2 and 2 cores; the first is cut off | 20,900 | 1,082; 1,087 |
| The peer ports of one host of four are blocked | 25,300 | 1,075; 555 |
| All output of one host of three is capped at 4 Mbit/s, with a queue of 16 KiB | 2,200 to 3,700 | 694 to 1,992 in 13 runs |
| One host runs for 20 ms after each stop of 500 ms | 2,100 to 9,600 | 1,053 to 1,604 in 8 runs after the last fix |
| `verify --hosts 3 --cores 3 --faults cap-inbound,cap-outbound --duration 200s --seed 380765804` | 2,482 | 1,279 to 1,879 in 7 runs |
| `verify --hosts 3 --cores 2 --rate 500 --seed 811060423` | Not run | 1,211 to 1,621 in 5 runs, and **3,394** in one during which all hosts had stalls of 270 to 400 ms |

On 24 hosts in an overload, the queues of the slowest ones dropped packets, and 2,500 to 4,600 sessions per run timed out while TCP waited to retransmit.
With the excused silences, the next run had none. [overload.md](overload.md) has those runs.

**A preempted core.** Three hosts of two pinned nodes carried 60,000 publishes/s for 8 s, at a load average of 50 to 73. The builds alternated, and differed only in this verdict.

| Preempted for 10 ms of every 100 | Delivery p99 of each run, ms | Degraded nodes |
|---|---|---|
| No core | 6.4; 6.9; 2.1 | 0 |
| One core, without the verdict | 13.5; 10.9; 11.7 | 0 |
| One core | **4.3; 4.3; 9.1** | 1 |
| All cores | 26.0 | 0 |

The simulator has the same hosts. This is the p99 of an acknowledgment in ms, for seeds 1 to 3 in ascending order:

| Preempted for 10 ms of every 101 | p99 | Elections |
|---|---|---|
| No node | 3.1; 3.1; 3.5 | 0 |
| One node, which does not yield | 7.9; 9.0; 10.7 | 0 |
| One node, which yields | 3.6; 5.7; 8.9 | 2 |
| All nodes | 11.4; 11.8; 11.9 | 0 |

Two of the seeds have trunks. A preempted node keeps those that it owns, which probably explains the two higher results.

## What went wrong

- **A fault passed for an overload, twice.** A node's traffic includes retries, and one gateway's goodput rises when clients move to it or catch up. The `verify` seed
  above paused for 2,963 and 2,374 ms with those two signals. The goodput of the whole cluster has neither flaw.
- **A dip passed for the demand.** After 3 s of a low goodput, its latest sample became the usual one. If a degraded gateway's clients were moving just then,
  their backlog looked like an overload, in which that gateway was healthy, and it then moved them again. `TestClientsPreferADegradedGatewayToAnIsolatedOne` had
  that false verdict in 2 of 61 seeds at 098370e4 and 5 of 66 at bff15386, and seed 1003 failed. The peak of the last 2 s now becomes the usual goodput, and none of the 66 has it.
- **An excused silence hid a one-way partition** for up to 620 ms, where 500 are allowed. The other end now decides.
- **Excusing a silence by a path's whole queueing delay** slowed the detection of a lost zone on a congested network: 19 of 80 seeds failed. With only the excess over the other hosts, 1 did, and none at 4feb343.
- **A starved node called itself healthy.** It had to be paused three times as much as the others, which is impossible beside busy machines: 3.3 to 5.3 s.
  A difference replaced the ratio, and 2.1 and 2.6 s remained. The event loop had never counted a pause that began during `Poll` or the writes.
- **Adopting a peer's own verdict** fixed a capped broker at the head of a chain (3.4 s). It also caused 13 elections under 1 MB messages, until a node excused its own
  saturation, and left stale reports that blocked the next challenge in 8 of 30 seeds, until only the latest reports counted.

`TestFairlySharedCapOnOneBroker` starts a cap while the simulator still delays the previous one's backlog. With three brokers and an input of 1 Mbit/s:

| Variant | Seeds that pause for over 2 s |
|---|---|
| 4feb343 | 9 of 40 |
| Backlogged sessions stay open | 13 of 150 |
| Every node ends them | 2 of 150, but a gateway returned to each new session of one slow link |
| They end only once a second host is slow | 3 of 80, and 9 of 40 with the longer timeouts |
| Only brokers end them (kept) | 1 of 30; 3 of 40 on a later commit |
| Also, a session starts only with the peer's first heartbeat | 2 of 30 |

## Two slow hosts in a row

`verify --hosts 3 --cores 2 --duration 2m --seed 942767730` caps one host less than 1 s after another. Deliveries paused for the whole second cap.
A node of the third host still remembered the first host's median round trip, which takes 3 s to decay below 300 ms. The second host's report completed
a majority, so the node found the network [congested](congestion.md), tolerated 2 s more, and never quarantined that host.

Outside a congestion, only the latest report of a quarantined host now counts.

| Measurement | befb40b | With the change |
|---|---|---|
| The pause during that cap, in two runs | 5,315 and 5,392 ms | 710 and 736 ms |
| `TestThreeRandomBottlenecksInARow`, 150 seeds: some node finds congestion | 12 | 4 |
| The same: a pause of over 2 s | 5 | 3 |
| `TestFairlySharedCapOnOneBroker`, failures in 40 seeds | 0 | 0 |
| `TestHostRestartsWhileTheWholeNetworkHasLostCapacity`, goodput in 10 seeds | 37 to 76/s | The same in each seed |

- The first guess was that the capped host kept its clients, since it quarantined a healthy host. Its log shows that it was degraded in time.
- Applying the rule also after another host has replaced the first in the quarantine gave the same counts in those 150 seeds.
- Seeds 104 (4.3 s) and 148 (2.2 s) still find congestion. The first host's backlog probably still drains, so that two of three hosts are slow at once.
  Seed 88 (2.2 s) has no congestion, and its cause is unknown.
- Denying a quarantined host its vote was not tried: its two peers could then not recognize a real congestion during the quarantine.

[slow-host-pauses.md](slow-host-pauses.md) replaces this rule, and traces seeds 88 and 104.

## A host whose acknowledgments are delayed

With trunks, delays of 1 and 1.15 s on all of a VM's output [paused delivery for 2.1 and 2.4 s](slow-host-pauses.md#a-delayed-vm). The peers' sessions timed out after
0.35 to 0.5 s, but the ends of their tunnels waited 0.7 s more for the delayed host's TCP acknowledgments. Its request to move then took the delay again.

The simulator now has a congestion window for this case. With 10 packets and mostly idle clients it showed nothing. With 4 packets and busy clients it matches the VMs,
and shows the same fault for a host with only gateways and no trunks. These are the longest pauses in ms of 6 seeds each:

| Delayed host | Delay | Before | The trunk is reset (f7d8a55) | Also a probe for services (c039ee2) |
|---|---|---|---|---|
| All roles, trunks | 800; 1,000; 1,150 ms | 2,118; 2,534; 2,295 | 1,202; 1,402; 1,551 | 1,202; 922; 922 |
| All roles, sockets | The same | 1,222; 1,422; 1,571 | The same | 1,221; 924; 924 |
| Only a gateway | The same | 1,639; 2,040; 2,256 | The same | 1,639; 900; 900 |

- An owner resets a silent trunk once all of its own sessions in it have timed out. After a host's pause of 400 or 800 ms, that costs about one dial per other host, and sessions return up to 50 ms later.
- A gateway's session times out only after 1 s, so the reset does not help its host. A service now dials a replacement after 0.9 s of silence, with the probe that phones had.
  The worst delay is therefore just below 0.9 s: 880 ms paused for 1,819 ms. MQTT clients and phones that only receive still wait for the gateway.

## A lost CONNACK

After the loss of all hosts, one MQTT subscriber missed the CONNACK with Session Present = 0. Its next CONNECT resumed the new, empty session, so it never subscribed again.
A session that replaces one that the client asked to resume is now stored as not resumable until the client has sent a packet (0e68d46). The record's format is unchanged.

| Option that was not built | Reason |
|---|---|
| Present only with a subscription | A publisher would discard its unacknowledged messages at each reconnect. |
| Only after a known gap | After the loss of all hosts, no record tells a lost session from a new one. |
| Confirmed after some time | A client behind a proxy can be gone while its connection stays open. |

## The resulting thresholds

| Event | Condition | Effect |
|---|---|---|
| A host is suspected | Its round trip exceeds 100 ms plus three times that of nearly all other hosts. If theirs is below 5 ms, 20 ms for a whole second replace the 100 ms. | Lasts for 1 s |
| A host is quarantined | It is slow for longer than its link's timeout, its link times out twice in a row, or two machines agree on it | Lasts for 30 s, doubling to 2 minutes |
| The cluster is congested | Most machines report a median round trip of 300 ms, half of it a queue, or they see an overload | A host is suspected only 2 s above the usual limit |
| A node is degraded as an outlier | For 300 ms, most other machines find it slow, and one of them twice as slow as that | Services move at once, and other clients within 10 s. Paced phones stay for 4 s, or throughout if they saturate the gateway |
| A node is degraded as starved | It was paused repeatedly for most of the last second, and for 300 ms more than most machines | The same |
| A node is degraded as preempted | Stalls took 3% of its last 4 s, four times as much as on any broker of another machine | Services move, except members of groups. Its broker gives up its leaderships for up to 30 s |
| A node is isolated | Most shards have no leader and it reaches at most half of the machines, or it is cut off from a shard's replicas while other nodes reach more brokers | All clients move |
| A client reconnects to such a node | The node would move it | It is rejected for 500 ms, or for up to 2.5 s by an isolated node, and then admitted |
| Publishers wait for turns | Unanswered publishes queue for 100 ms on average, or for 500 ms at the usual rate | Principals below about 5 publishes per second need no turn |
| Heavy principals are answered "busy" | Logs, snapshots and send queues take a broker above 88% of its memory limit | Light ones wait only at the limit |
| Links are paced | They queue for over 1.5 ms | Writes are up to 40 ms apart |
| Phones are paced | The gateway's network or sockets queue for 100 ms, or for 40 ms after a rise in demand | Writes are up to 1 s apart, or 4 s in a lasting surge |
| Services linger | The gateway's sockets wait to be read | The SDK's writes are up to 1.5 ms apart |
| Hosts use trunks | A broker sees more than 16 nodes on other hosts, and more hosts than replicas | Each pair of hosts gets one, or more while a host has more brokers than there are other hosts |
| A gateway's holds end | A shard has had no keepalive for 10 s; one is sent every 2 s | Its sessions start to expire, and its wills become due |
| Replicas are compared | Every 5 s while a shard changes | One that differs is replaced |
