# Checking the promises

## Problem

The unit tests of each tier are written by its author, against the author's idea of the others. Gaps, duplicates and false
notices arise between the tiers, under faults, so the promises need a judge that sees only what clients see, and a way to
run millions of faults through the production code.

## Decisions

**One streaming checker for the simulator and for real processes.** A general linearizability checker was not tried: the
system reports its own order (positions), so no search is needed. Events about one position arrive in any order, so each
only sets an upper bound on that position (first seen, first confirmed as a cursor, first reported as expired), and one pass
compares the bounds with the latest publish at or below it. That is constant time per event, and lets the checker forget
messages after the window.

**A pause is time without progress while a message is due**, or during which every publish on a topic fails. The first half
alone lets a cluster hide an outage by refusing publishes.

**The simulator decides from the true state whether a crash is within f** (crashes of members on record since the shard was
last complete), not from the controller's status, which is under test.

**Each seed enables a subset of the faults**, in one of four shapes: mixed faults; one fault at a time with the 2 s limit;
elections on one shard; membership changes on many. Faults are also triggered by changes of a replica's state, since the
dangerous moments last a millisecond. The first plan was to trigger on log records, but the group protocol logs almost nothing.

## What was found

| Finding | Found by | Fix |
|---|---|---|
| A gateway that started before any broker had registered hung for good | The first two runs of `hivelane verify` | It stays in discovery |
| Slow links (200 KB/s): the leader took a progressing follower for silent, resigned, and the retries refilled the log | 2 of the first 1,500 seeds | Progress counts as life; busy by commit age |
| A first attempt held by a paused gateway was appended again after a generation reset | Reading `topic/publish.go`, then a scenario; no seed reached it | Ingress refuses a copy older than its knowledge of the generation |
| An isolated gateway kept its clients: 3.2 to 4.1 s, the partition's length | `hivelane verify`; 1,500 seeds had missed it, because they rarely held a fault on a gateway for 2 s | It sends them away |
| A returning follower entered a chain before its other links were up: 700 ms | `TestPauseAfterOneFault` | It waits 2 s; a broken chain is reported |
| A handshake that waited out a fault counted as jitter, so the next failover took 1.25 s instead of 0.4 s | Node logs of two real runs | Reset at establishment |
| False `lost` notice without any crash: egress gave up on replicas that only it could not reach | 4 of 100,000 seeds | A hole that awaits backfill is not a loss |
| No acknowledgment for a minute once a commit took over 1 s: ingress forgot each proposal before its result came | 6 of 100,000 | The timeout survives bypasses and grows |
| `expired` notice on a live topic with a window of 1 to 4 s, or after a pause of the next leader | 7 of 100,000 | Log time stops without a leader and in a pause; a floor on the refresh margin |
| A client with two connections did not move the ingress role to the one that was left | 4 of 100,000 | It does |
| f = 2, two kills 20 ms apart: split votes, 400 to 790 ms | Real runs; then 1 of 14 seeds of a scenario | Pre-votes break the tie |
| An isolated gateway whose timeouts had grown: 2,013 ms | 1 of 473 faults of a 30-minute run | A lower cap on the timeout, and no delay after one |
| **Acknowledged messages lost after one crash.** The old leader held them only as unapplied entries, and a snapshot replaced its log | 3 seeds of the second large run; none of the first 100,000 | A member applies the entries that a snapshot covers before it installs it |
| A shard refused publishes for good: a removed candidate's leaderless route had a higher term than the leader's | 1 seed of the second run | A leaderless route's term orders nothing |
| A gateway with one link left to a group: 2,010 ms. The result timeout fired 3 ms before the link's, and ingress then took the shard for slow and ignored the session's end | Seeds 5 and 64 of a scenario that runs 3 by default | The end of a session always interrupts (5163b82) |
| Two consecutive failovers in one pause: 2,090 and 2,988 ms | 2 of 939 faults of two 30-minute runs | Lower limits for the timeouts while the network does not queue; see below |

The counts of 100,000 are by symptom; only some seeds of each were traced to the cause.

### Shards that stayed unavailable after the faults

At 79a7e56, 9 of 100,028 new seeds left a shard unavailable for 3 minutes after the last fault. The checker was right in all nine.

**An election livelock** (2001382, 2014277, 2038168, 2048993, 2071931, 2081047, 2093019). All have f = 2, and six have a network window of 2 KiB. A majority
lacked a long part of the log. Sending it made each new leader look slow, so its followers challenged it before its first commit,
and the successor started the transfer again, for 160 to 500 terms. With each change applied to 79a7e56:

| Change | Seeds that pass | Virtual time of the seven runs, in the order above |
|---|---|---|
| None | 0 | |
| After two leaders without a commit, a grace period for the first commit, from 2 s and doubling | 7 | 164, 138, 161, 9, 107, 80, 136 s |
| Also, a quarantine that another host interrupted keeps its start, so the backlog that ends a session keeps growing | 7 | 64, 163, 96, 9, 107, 80, 137 s |

The first two leaders get no grace period, so that a slow successor of a slow leader is still replaced at once. Resuming the transfer
at the end of the follower's matching log would avoid the repeated work, but needs a new probe reply; it was not tried.
The tests are `TestLeaderIsKeptForALogTransferAfterItsPredecessorsCommittedNothing` and `TestBacklogLimitGrowsWhileTwoHostsAlternateInTheQuarantine`.

One limit remains: a commit resets the grace period. While pending publishes saturated the links, two of these seeds still changed leaders about every 2 s,
for 50 and 100 s, although their logs advanced.

**`hivelane recover` refused a dead broker indefinitely** (2008108, 2023220), after more than f crashes. A gateway sent the changes of its unlinked brokers
only to the brokers in its directory. A restarted broker links before the directory lists it, so it missed one. It then reported the dead broker
as linked to that gateway, and the catalog took that for a running process. The lists of unlinked and of slow brokers now go to every linked broker.
The fix changes the seeds' schedules, so the evidence is the stale list in both replays, and `TestBrokerOutsideTheDirectoryReceivesUnlinkedBrokers`.

## The release check

The code under test is 539938e, and then [dae4ebb](#repeated-on-the-final-code). The checks were run by a model that had written none
of it; it proposed the change in 18d9dbb. The one-host runs shared 18 cores of a 32-core VM. With at most f replicas failed, no run lost or reordered an acknowledged message,
or paused a client with the default keepalive for more than 1.6 s.

`hivelane verify --seed N --record FILE`, with 2,000 publishes/s and the 10-minute window. Every run passed with no refusal and no
gap notice.

| Run (`--seed`) | Faults | Acknowledged | Unknown | Longest pause |
|---|---|---|---|---|
| One host, f = 1, `--duration 30m` (9201) | 453 | 4,153,406 | 144 | 1,322 ms |
| The same with `--faults pause,partition,drop-inbound,drop-outbound` (9202) | 507 | 4,132,315 | 128 | 1,322 ms |
| One host, f = 2, `--duration 30m --brokers 7 --replicas 5` (9203) | 374 | 4,128,013 | 123 | 1,342 ms |
| Separate VMs, f = 1, 350 s (9211) | See below | 791,860 | 3 | 1,239 ms |
| Separate VMs, f = 2, 290 s (9214) | See below | 649,995 | 6 | 1,238 ms |
| Separate VMs, f = 1, 95 s (9212) | 10% loss on one broker; 100 to 500 ms of delay on another | 210,329 | 0 | 710 ms; 1,553 ms |
| 30 VMs in three zones, f = 1, 215 s (9221) | A zone killed; its brokers paused and its gateways killed; isolated; without power | 470,205 | 3 | 297; 451; 1,351; 498 ms |

The zone run had 9 brokers of 2 cores and 15 gateways of 1. During its first two faults, `peak.toml` at scale 0.005 added 7,500
publishes/s and 16,900 connections. The benchmark lost nothing and paused for at most 539 ms. The two faults with silent gateways came
after it, since its phones then wait for their keepalive, as they did with seed 9121 below.

| Pause in ms on VMs (7 brokers and 3 gateways of 2 cores each) | f = 1 | f = 2 |
|---|---|---|
| Power loss of f brokers; of a gateway | 358; 658 | 380; 656 |
| Isolation of f brokers: two-way; one-way; with a gateway | 349; 347; 1,239 | 401; 384; 1,238 |
| f brokers paused | 397 | 472 |
| 2% packet loss on every node | 639 | 795 |
| A gateway cut off from the brokers; f brokers from the gateways | 1,128; 1,172 | 1,177; 1,184 |
| A destroyed and replaced machine (f = 2: and a power loss) | 348 | 375 |
| A broker's wall clock stepped by an hour; every broker's disk at 10 operations/s | Under 150 | Not run |

| Pause in ms on one host: median, maximum | Target | f = 1 (9201) | f = 2 (9203) |
|---|---|---|---|
| SIGKILL of brokers, including their restart and repair | 100 | 61, **278** | **106**, **299** |
| SIGKILL that includes a gateway | 100 | 23, 88 | 25, **158** |
| Pause or partition of brokers | 500 | 444, **529** | 482, **765** |
| Pause or partition that includes a gateway | 2,000 | 455, 1,322 | 961, 1,342 |

**Memory** (resident MiB, seed 9202, in which no node restarts). The brokers had 303 to 334 at minute 10, 332 to 378 at minute 15,
335 to 380 at minute 20 and 347 to 385 at minute 30. The largest sample was 391, and the smaller brokers still gained up to 24 in the
last 10 minutes. The gateways stayed at 86 to 96 in those samples. With restarts, the largest sample was 382 at f = 1 and 533 at f = 2.

**The simulator** passed `-run TestSeeds -first-seed 9200001 -seeds 50000` (20.2 million acknowledged publishes, 2.1 million faults,
238 h of virtual time), and every scenario with `-scenario-seeds 30 -filter-seeds 1000`.

**A second checker** shares no code with `internal/testing/history` and is not in the repository. Its clients are SDK subscribers that stay or
resume, filters that change their partition count with cursors and checkpoints, publishers that time out and call `RetryPublish`, and
Paho Go over TCP and WebSocket. It detected each of nine corruptions of a record, such as a dropped, swapped or late delivery. It passed six
one-host runs (random signals at f = 1 and 2, TLS, a lost catalog, a stalling broker, and separate ingress and egress nodes with
relays and zones) and two of the four VM runs.

It **failed** beside seeds 9211 and 9221: in each, one QoS 2 publish of Paho Go 1.5.2 was stored twice. That client does not store its
PUBREL, so it repeats the PUBLISH after one, which MQTT forbids. Those runs have no packet trace, so two raw clients were compared
under 21 gateway faults. The conforming one had no duplicate in 125,894 publishes, 207 of them interrupted. The one that imitates Paho
had 40, all interrupted after the PUBREL.

**Direct tests.** All 178 assertions passed. They repeat the table of the next section, and add these:

| Document | Checked |
|---|---|
| `cluster.md` | `recover`, with notices on exactly the groups beyond f; `recover --catalog`; a gateway's start and publishing without a catalog; `safe-to-stop`; `remove`; duplicate names; a locked directory |
| `sdk.md` | The line and encoding rules of `pub`; filter matching; a cursor beyond the head; checkpoints with `--count` and a blocked stdout |
| `mqtt.md` | Positions; `producer_id` across failovers; takeover; `too_large` and `expired` notices; will delays; session expiry; retained messages beyond the window |
| `security.md` | Permissions; token expiry; the admin token; origins; the handshake timeout; renewal and key rotation under load; an invalid file |

`maintenance.toml` at scale 0.01, `subscribe-failover.toml` at 0.05 and `reconnect-storm.toml` at 0.003 were correct. They missed the 5 ms
limit on these shared cores. In `maintenance.toml`, phones with a slow keepalive waited up to 5.1 s for a paused gateway, as documented.

**Not checked:** P6 and the capacity figures; the README's demo; systemd, Docker, Kubernetes and the alert rules; JWKS, peer CA rotation and
the PROXY protocol; most numeric limits and the quotas per subject; the seven-day expiry of checkpoints; the placement figures; more
than 16 brokers, which have other timeouts; a saturated network.

**Two doubts remained.**

- A broker can log the error "retained messages are lost" with at most f failed: 10 times in the three 30-minute runs. All came
  after minute 14, and their offsets and lengths roughly fit a shard's oldest 30 s. So the range probably expired on every source just
  before it did on the replica that was copying it. That is inferred, not reproduced. No client got a notice.
- A single link between healthy nodes timed out twice more on VMs without a fault: at c27f2c6, with a pause of 1,024 ms, and with seed
  9214, with 509 ms. The VMs' tunnels could explain these, but not the event over loopback in the next section. Twelve minutes of restarts
  on one host, with the sockets' state sampled, had no timeout. BBR's pacing was a wrong guess there: no link was paced below 4 GB/s.

### Repeated on the final code

The first doubt was a false alarm, which dae4ebb fixes. The check was repeated on that commit with new seeds and the same faults, each
one-host run on a VM of 8 cores. `hivelane verify` passed every run with no refusal and no gap notice, and no node of the 30-minute
runs logged an error. The zone run and the slow broker were not repeated.

| Run (`--seed`) | Faults | Acknowledged | Unknown | Longest pause | Largest broker; gateway, MiB |
|---|---|---|---|---|---|
| One host, f = 1, 30 min (9301) | 452 | 4,149,244 | 145 | 1,471 ms | 394; 100 |
| The same without kills (9302) | 520 | 4,127,691 | 145 | 1,408 ms | 376; 99 |
| One host, f = 2, 30 min (9303) | 393 | 4,127,450 | 114 | 1,329 ms | 492; 102 |
| Separate VMs, f = 1, 350 s (9311) | As above | 788,148 | 2 | 1,232 ms | |
| Separate VMs, f = 2, 290 s (9314) | As above | 652,243 | 5 | 1,251 ms | |
| Separate VMs, f = 2, 300 s (9316) | 8 kills of a broker | 670,410 | 0 | 157 ms | |
| Separate VMs, f = 2, 320 s (9317) | 12 power losses of a broker | 720,599 | 0 | 379 ms | |

| Pause in ms on one host: median, maximum | Target | f = 1 (9301) | f = 2 (9303) |
|---|---|---|---|
| SIGKILL of brokers, including their restart and repair | 100 | 44, **308** | 62, **360** |
| SIGKILL that includes a gateway | 100 | 13, 68 | 32, **115** |
| Pause or partition of brokers | 500 | 457, **518** | 464, **1,066** |
| Pause or partition that includes a gateway | 2,000 | 458, 1,444 | 479, 1,310 |

Without restarts, the brokers had 342 to 375 MiB at minute 15 and 362 to 376 at minute 29. The simulator passed 50,000 seeds from
9300001 and the scenarios as above. The 178 direct assertions passed, and the three workloads were correct.

The second checker passed its six one-host runs and the run beside seed 9316. It **failed** the other three on VMs:

- Beside 9311 and 9314, Paho's QoS 2 publishes were stored twice again, three in all. So 50 Paho clients were traced under 17 gateway
  faults. Of 104,490 deliveries, 32 were duplicates, and the client had repeated each of them after its PUBREL.
- Beside 9317, it rejected two `no_checkpoint` notices for a new checkpoint on a cluster older than the window. Those are documented,
  so that is the checker's error.

**The link stall is a known fault with an unknown cause.** Seven more times, a gateway received nothing from one healthy broker for a second
and closed the link, while the broker noticed nothing before that close. Three were on VMs, 8 to 20 s after a broker had returned. Four
were on one host, during faults of other nodes, so the VMs' tunnels are not the cause. Six paused delivery for 1.0 to 1.1 s, among them
the 1,066 ms above, and none lost anything. A stall next to a failover could exceed 2 s. The runs 9316 and 9317 sampled the sockets' state
to catch one, and none occurred. The next step is to log `TCP_INFO` and the connection's `blocked` flag at both ends when a link ends.

### Before the freeze

| Code | Run | Result |
|---|---|---|
| c27f2c6 | One host, f = 1, 30 min, all faults (9101); without kills (9102) | Pass: 1,584 ms; 1,591 ms |
| c27f2c6 | Separate VMs, f = 1, 265 s (9111) | **Fail**: 2,879 ms when one broker had 100 to 500 ms of delay |
| c27f2c6 | 30,000 simulator seeds from 9000001 | **Fail**: seed 9027146, an election livelock |
| 9602784 | A zone run with the power loss during the benchmark (9121) | Pass: 1,420 ms. Phones with a keepalive of 30 s took up to 29.8 s to leave gateways without power |
| 9e95256 | One host, f = 2 (9131) and f = 1 (9132), stopped at the freeze after 15 min | No violation: 1,312 ms; 1,348 ms |
| 9e95256 | 25,000 simulator seeds from 9100001 | Pass |

The slow broker was first attributed to the lower timeout limits of 42dc0eb. That was wrong: in the simulator, the same 28 of 60 runs failed
with the earlier detector. 34d63f7 shortens these pauses but does not bound them, and `docs/guarantees.md` states the limit.

In the livelock, a new leader's first append carried up to 256 KiB of log. On slow links the followers campaigned before it had arrived,
for 800 terms. The seed passed on later commits only because their schedule differed, while a scenario failed for 21 of 40 seeds.
18d9dbb sends an empty append first.

A review of 42dc0eb and 8c44dda found no bug, but two mutants that the link tests and the scenarios missed: a limit that does not
rise with queueing, and a higher limit for gateways. Tests for both were added.

### Not fixed: a crash beside a replica without room

A [vote floor](repair-memory.md#a-failure-beside-a-voter-without-memory) has since fixed this.

Seed 5075055, one of 100,000 at befb40b, fails: a light client's publish gets no acknowledgment after all faults have ended.

1. Broker 2 is alone on its host, and holds twice the replicas of the others. It is paused while a runaway client fills them with retained messages.
2. It resumes, catches up to 95% of its limit, and [discards the remaining snapshots](repair-memory.md). It stays a voter of those 7 shards.
3. Broker 0, another of their voters, has restarted during the pause. Its new members catch up, but their promotion needs a majority of the old voters,
   of which one is dead and one cannot append. So those shards commit nothing, although every process runs.

A scenario reproduces it with the restart 10 s *after* the pause, so the faults need not overlap. It has 5 brokers on 3 hosts, and 3 seeds for each of 3 kinds of runaway client.
4 of the 9 runs fail: all with subscribes, one with retained messages, and none with plain messages. The table has those 4, 60 s after each action.

| Action | Topics of 32 whose publish fails | Broker 2's memory |
|---|---|---|
| None | 4 or 5 | 87 to 95% |
| Add 5 brokers | 0 | 48 to 52% |
| Purge the runaway's topics | 0 after retained messages, 4 after subscribes | 3%; 87 to 95% |
| Restart broker 2 | 0, but 2 or 3 shards lose their majority and are re-created | 61 to 75% |
| Rejected change: accept the snapshot while the record has a replacement member | 8 | 103 to 122% |

Accepting every snapshot passes seed 5075055, at 111%. That is no fix: a leader above its limit delays every publish, and an
out-of-memory kill would turn the outage into the loss of a majority.

Not tried: the broker could drop stored messages to make room, which removes copies from a degraded group and frees no topic records.
A voter could acknowledge entries without the state until its group has replaced the dead one, which changes the group protocol.

## Results with peer protocol 2

The code under test is 2b7df86. The checks were run by a model that had written none of it, apart from the fix 5163b82. The
one-host runs had 4 to 9 cores each of a 32-core VM with a load average of 10 to 40. Each had SDK, filter and MQTT clients, 2,000
publishes/s and the 10-minute window, unless it says otherwise.

| Code | Run (`--seed`) | Faults | Acknowledged | Refused | Unknown | Longest pause | Verdict |
|---|---|---|---|---|---|---|---|
| c13eaad | One host, f = 1, 5 min (101) | 84 | 699,630 | 0 | 26 | 1,559 ms | Pass |
| c13eaad | One host, f = 2, 5 min, window of 1 min (102) | 70 | 686,334 | 0 | 18 | 1,588 ms | Pass |
| 3be9dc2 | One host, f = 1, 3 min, 30,000/s, window of 30 s (103) | 38 | 5,479,374 | 0 | 15 | 1,558 ms | Pass |
| 45eb21d | One host, f = 1, 2.5 min, single broken links | 29 | 353,976 | 0 | 4 | 1,243 ms | Pass |
| 2b7df86 | One host, f = 1, 30 min (201) | 436 | 4,147,960 | 0 | 140 | **2,090 ms** | **Fail**: 99 violations, in one fault |
| 2b7df86 | The same without kills (202) | 503 | 4,117,233 | 0 | 110 | **2,988 ms** | **Fail**: 7 violations, in one fault |
| 2b7df86 | One host, f = 1, 5 min (203) | 75 | 694,822 | 0 | 24 | 1,481 ms | Pass |
| 2b7df86 | One host, f = 2, 5 min (204) | 67 | 706,841 | 0 | 28 | 1,522 ms | Pass |
| 2b7df86 | One host, f = 2, 4 min, single broken links | 45 | 560,521 | 0 | 0 | 1,453 ms | Pass |
| 2b7df86 | One host, f = 1, three of 10 min, window of 2 min (401 to 403) | 0 | 4,208,598 | 0 | 0 | 42 ms | Pass |
| 2b7df86 | Separate VMs, f = 1, 340 s (301) | See below | 770,532 | 0 | 2 | 1,533 ms | Pass |
| 2b7df86 | Separate VMs, f = 2, 320 s (302) | See below | 718,668 | 0 | 2 | 1,532 ms | Pass |

The runs with single broken links used a test that is not in the repository. It cut one link of a broker, in one or both directions,
and sometimes killed another broker meanwhile.

| Pause in ms on VMs (7 brokers and 3 gateways of 2 cores each) | f = 1 | f = 2 |
|---|---|---|
| Power loss of f brokers | 352 | 935 |
| Isolation of f brokers: two-way; one-way | 351; 349 | 376; 443 |
| SIGSTOP of a broker | 366 | 395 |
| A destroyed and replaced machine (f = 2: and a power loss) | 409 | 369 |
| 2% packet loss on every node | 722 | 660 |
| Power loss of a gateway | 646 | 369 |
| A gateway cut off from the brokers; f brokers from the gateways | 1,058; 1,183 | 1,070; 1,202 |
| Isolation of f brokers and a gateway, then a power loss | 1,533 | 1,532 |

| Pause in ms on one host at 2b7df86: median, maximum | Target | f = 1, 30 min | f = 2, 5 min |
|---|---|---|---|
| SIGKILL of brokers | 100 | 50, **241** | 40, **188** |
| SIGKILL that includes a gateway | 100 | 16, 92 | 74, **333** |
| Pause or partition of brokers | 500 | 453, **987** without the failure | **622**, **1,264** |
| Pause or partition that includes a gateway | 2,000 | 487, 1,715 | 704, 1,522 |

**The two failures** have one cause. `hivelane verify` can start a fault as soon as the last one is undone, while clients are still
leaving a gateway. With seed 201, a gateway was paused for 1.39 s and a broker isolated at its resume, which took 0.6 s to detect.
With seed 202, a gateway's clients moved after 1.54 s, and a broker that was paused 0.23 s later took 1.22 s. Earlier short faults had
lengthened the timeouts. Each failover took under 2 s, and their sum did not. All 7 violations of the second run are pauses. So are
the 20 that the first printed; its other 79 arose during the same fault, but no record was saved that would show their kind.

The simulator reproduces it, also in the first version (longest of 40 seeds, in ms):

| Timeouts | Code | Gateway | Broker | One after the other |
|---|---|---|---|---|
| At their minimum | 6ea1b29; 2b7df86 | 1,278; 1,303 | 343; 338 | 1,483; 1,503 |
| Lengthened by short pauses | 6ea1b29; 2b7df86 | 1,626; 1,719 | 1,243; 1,251 | 2,738; 2,871 |

**The fix.** The detector had learned short faults as jitter. Congestion is now measured separately, so the timeouts may grow to
their caps only with it: on a quiet network they end at 450 ms between brokers and 1 s with a gateway. The author of the fix ran
the unchanged check again, with the same seeds:

| Run (`--seed`) | Acknowledged | Refused | Unknown | Longest pause | Verdict |
|---|---|---|---|---|---|
| One host, f = 1, 30 min (201) | 4,153,654 | 0 | 136 | 1,915 ms, at the same pair of faults | Pass |
| The same without kills (202) | 4,143,994 | 0 | 115 | 1,520 ms | Pass |
| One host, f = 2, 5 min (204) | 699,864 | 0 | 24 | 1,513 ms | Pass |
| Separate VMs, f = 1, 185 s: power loss, partitions, 2% loss, 40 ms of jitter | 412,159 | 0 | 0 | 1,095 ms | Pass |
| Separate VMs, f = 2, 170 s, likewise | 373,002 | 0 | 4 | 1,533 ms | Pass |

12,000 simulator seeds pass. The price is false alarms under packet loss: 40 s of 2% loss caused three link timeouts at f = 1, with pauses
of at most 0.9 s. The margin is thin, since 1.5 s for a gateway and 0.5 s for a broker can still add up to more than 2 s
(since reduced: "Consecutive faults" in `failure-detection.md`). The fleets of
30 to 300 machines were not run again. Without restarts, the brokers had 358 to 388 MiB at minute 19 and 363 to 386 at minute 30.

**One event is unexplained.** In a run at 2b7df86, 12 s after the last step of a rolling restart, a gateway received nothing from one
broker for 1.02 s over loopback, closed the link and carried on. The pause was 1,023 ms, and nothing was lost. Reading the transport
and the pacer found no cause, the kernel logged nothing, and the three runs without faults, made to repeat it, had no link timeout.

**Memory** (resident MiB, seed 202, in which no node restarts). The brokers had 276 to 319 at minute 9, 314 to 370 at minute 15 and
361 to 384 at minute 30. So the smaller ones were still rising to the level of the largest, which gained 14 in the second half. The
gateways stayed at 77 to 90 from minute 12, and the checker at 620 to 631 from minute 21. With restarts, the samples taken every
3 minutes were at most 371.

**Direct tests** at 2b7df86, with `pub`, `sub` and a raw MQTT client. All passed, as they had at c13eaad or 3be9dc2.

| Promise | Observed |
|---|---|
| More than f paused or killed, f = 1 and 2; then every broker | No acknowledgment, no refused message delivered, survivors serve, one `lost` notice per loss and none after a pause |
| A window of 20 s | A resume at 18 s is complete. At 50 s, topics, cursors and checkpoints get a notice, and a new checkpoint one `no_checkpoint` |
| `--memory-limit 256MiB` | The topic quota refuses first, then the limit. Exactly the acknowledged messages survive two crashes in turn, and room returns. The brokers had 339 to 406 MiB resident in the two runs |
| Stopped SDK, filter and MQTT subscribers, 200 MB behind | Another subscriber is complete meanwhile, and they are afterwards |
| Rolling restart, drain and undrain under load, f = 1 and 2 | No refusal or gap. Pauses were at most 44 ms, apart from the event above |
| MQTT after a reset and after a gateway's death | DUP flags, packet identifiers, QoS 0 behind a full TCP window, QoS 2 once, wills once, retained messages |
| The first version (6ea1b29) | Its `pub`, `sub`, `status` and `verify` work, and its data directories open. A node of the other version exits with both version ranges, in either direction. Its `sub` prints `no_checkpoint` as `reason_3` |

| Simulator run | Seeds | Failed |
|---|---|---|
| c13eaad, `TestSeeds` | 15,000 | 0 |
| 3be9dc2, each scenario; filters | 40; 1,500 | 1 scenario: the one link left, fixed since |
| 2b7df86, `TestSeeds` | 60,000: 24.1 million acknowledged publishes, 2.6 million faults, 279 h of virtual time | 0 |
| 2b7df86, each scenario; filters | 200; 4,000 | 1 scenario: seed 124 of `TestSecondReplicaDiesOnceTheRestartedOneIsReady` |

That seed still fails, and the test is unchanged. It requires every voter to hold the final configuration when the broker is ready,
while the catalog requires only that it is committed. Crashing each of the three members at that instant, with or without a reset,
lost nothing and kept the 2 s limit, so the test appears to ask for more than is promised. It was resolved in the system:
since c821d0e, readiness needs the evidence that deleting an outgoing member already needed, and the unchanged test passes.

A review of the changed tests found none weakened in what it asserts. `TestLeaderThatIsCutOffAcknowledgesNoRetry` cuts off one more
broker, which would now be a proxy. `TestPoolReusesChunksAndReturnsSlabs` no longer calls `AllocatePage` or checks the prefault.

## Results of the first version

The one-host runs shared a 32-core VM with other work (load average 15 to 50), and their peer traffic went through the
partitioning proxy.

| Simulator run | Seeds | Failed | |
|---|---|---|---|
| 7c73df9 | 100,000 | 27 | The findings above |
| 9136ea2 | Stopped past 62,000 | 5 | The one-crash loss (3), the hidden leader, and one seed that stacked two faults |
| fe476c5 | 100,000 | **0** | 36.0 million acknowledged publishes, 3.4 million faults drawn, 469 h of virtual time, in 16 minutes on 8 cores |
| 2d05734 | 8,000 new ones | **0** | One later change, to leadership balancing |

`hivelane verify` with SDK, filter and MQTT clients. The f = 2 runs on one host had a window of 1 minute, the others the default.

| Code | Run | Faults | Acknowledged | Refused | Unknown | Longest pause | Verdict |
|---|---|---|---|---|---|---|---|
| cd64692 | One host, f = 1, 30 min | 473 | 2,327,361 | 0 | 142 | 2,013 ms | Fail: that one pause |
| d7ed934 | One host, f = 1, 8 min | 129 | 1,106,330 | 0 | 27 | 1,517 ms | Pass |
| d7ed934 | One host, f = 2, 8 min | 120 | 625,926 | 0 | 34 | 1,534 ms | Pass |
| 2d05734 | One host, f = 1, 5 min | 83 | 690,279 | 0 | 28 | 1,778 ms | Pass |
| 2d05734 | One host, f = 2, 5 min | 77 | 390,847 | 0 | 27 | 1,698 ms | Pass |
| fe476c5 | Separate VMs, f = 1, 4 min | See below | 301,537 | 0 | 3 | 1,066 ms | Pass |
| fe476c5 | Separate VMs, f = 2, 4 min | See below | 300,295 | 0 | 4 | 1,060 ms | Pass |

The VM runs had 7 brokers and 3 gateways of 2 cores each. Their faults were a power loss of a broker and of a gateway, two-way
and one-way partitions of a broker, 2% packet loss, a gateway cut off from the brokers, SIGSTOP, and a destroyed and replaced
machine. With f = 1, broker faults paused delivery for 336 to 418 ms, and once for 634 ms just after the packet loss.

Pauses in ms at 2d05734 on one host, as median and maximum. A fault follows the last every 4 s or so, which keeps the adaptive
timeouts above their minimum; some faults are shorter than their detection, and a kill's figure includes the restart and repair.

| Fault | Target | f = 1 | f = 2 |
|---|---|---|---|
| SIGKILL of brokers | 100 | 14, **191** | 18, **130** |
| SIGKILL that includes a gateway | 100 | 10, 58 | 35, **156** |
| Pause or partition of brokers | 500 | **534**, **1,056** | 485, **1,112** |
| Pause or partition that includes a gateway | 2,000 | 623, 1,778 | 946, 1,698 |

So the promise of 2 s held, but the targets of 100 and 500 ms hold only for an isolated fault on a quiet host.

The 30-minute run was not repeated after the last fixes. In it, the largest broker stayed at 230 to 290 MB from minute 10 on,
and the checker reached 400 MB at minute 20 and ended at 430 MB. The brokers were restarted all the time, so it says little about
a slow leak. For that, `TestMemoryReturnsAfterEachRound -round-topics 100000` had a heap of 79 MB at the end of each of three
rounds, and 4.97, 5.00 and 5.00 MB after their expiry.

## Removing each safety rule

One rule was removed at a time in a scratch copy. "Seed" is the first of `TestSeeds` that failed, with the seed shapes of that
moment; the numbers shift with every change. "Added" means that the mutant first survived 1,500 seeds and all scenarios.

| Removed rule | Caught by | Check |
|---|---|---|
| A follower commits only in the current term | Added: `TestEntryOfAnEarlierTermOnAMajorityIsNotCommitted` | Two messages at one position |
| The leader commits only in the current term | The same | The same |
| A follower commits only with a quorum of holders | Seed 66 | Two messages at one position |
| A follower commits only its matching prefix | Seed 151 | Early expiry (an indirect symptom, not traced) |
| Log matching | Seed 41 | Two messages at one position |
| Up-to-date log for a vote | Seed 12 | One publish at two positions |
| One vote per term | Seed 7 | Two leaders in a term |
| A joint quorum needs the old half | Seed 718 | Two messages at one position |
| Joint configuration | Seed 307 | Two leaders in a term |
| One configuration change at a time | Seed 817 | Two leaders in a term |
| A configuration reverts on truncation | Seed 572, with an added invariant | Equal logs, different configurations |
| Non-voters may campaign | Seed 758 | Not repaired in 3 minutes |
| Step-down message | Seed 10 | Not repaired in 3 minutes |
| A restart is a new node with new member IDs | Seed 2 | Acknowledged without a majority |
| Member IDs are not reused within a process | Seed 1,087 | Two leaders in a term |
| Stale tables are ignored | Seed 20 | Not repaired in 3 minutes |
| Backfill | Seed 5 | Loss with at most f failed |
| A closed feed is reported | Seed 44 | Completeness |
| Feeds close on a snapshot; on removal; without a leader (three mutants) | Added: `TestSourceCancelsAFeedThatWouldMissTheLastMessage` | One subtest each |
| Predecessor check | Seed 5, with an added invariant | Unknown for a publish that was never given up |
| Duplicate check | Seed 1 | More positions than publishes |
| A retry is not accepted in the next generation | Seed 206 | One publish at two positions |
| Nor is a late first attempt | `TestLateCopyIsNotAppendedAgain` | One publish at two positions |
| Age drop at ingress | Added: the same test, with a stalled network | Its producer expiry subtest |
| An interrupted attempt is not a refusal | Seed 20 | Refused but delivered |
| Records with subscribers are refreshed | `TestResumeAfterTheWindow` | Gap notice on an idle topic |
| Age drop on links | **Not by the simulator**; `TestFrameOlderThanMaxLinkAgeIsDropped` in `link` | |
| A frame names its destination member | **Not by the simulator** (1,500 seeds); added: `replica/rules_test.go` | |
| No configuration change before the no-op commits | **Not by the simulator** (8,000 seeds); added there too | |
| A snapshot keeps a matching log | **Not by the simulator** (8,000 seeds); added there too | |

What the survivors taught:

- Without the predecessor check nothing is reordered: the later publish is accepted and the earlier one ends as unknown, which
  every promise permits. The checker was blind to it until "unknown" needed a cause.
- Egress moves its feeds on every route change, which hides a broker that fails to cancel them. Only an egress node without a
  link to the leader depends on the broker.
- Figure 8 of the Raft paper needs old entries and the new no-op in different frames, so more than 256 KiB uncommitted.
- A leader compacts its log without waiting for unreachable followers, so they get a snapshot, and truncation is rare.
- The last four look redundant rather than untested, by argument only. A silent link is closed long before its frames are
  minutes old. A reply carries its sender's real member ID, so it is not counted for the old one. The no-op rule repairs
  single-server changes, and joint consensus does not need it. A follower whose log matches answers the probe and gets no
  snapshot, unless a chain delivers entries meanwhile.

## Misses and wrong guesses

- A review, not the simulator, found that the catalog could fence a working group on stale reports. Membership-heavy seeds and
  reports of short-lived states were added, but with that fix reverted 4,000 seeds still pass, and two attempts at a scenario
  did not reach it. A unit test in `catalog/control` is its only guard.
- The one-crash loss had a rate of about 1 in 30,000 seeds and escaped the first 100,000. A clean run of that size bounds a
  bug's rate under these seed shapes; it does not show that none is left.
- Seeds with one fault at a time waited a fixed second after each repair, and one stacked two gateway faults. They now wait for
  the gateways' routes, for at most 2 s.
- Two early "safety failures" were the checker's: it had forgotten messages that a client cut off for minutes saw late.
- The first answer to the `expired` notices was to relax the check for long outages. The review of that change rejected it,
  the system was fixed instead, and the strict check is back.
- Six seeds failed liveness only because their workload exceeded what their network carries in three minutes. Seconds in
  which deliveries fill half a link no longer count toward that timeout.
- Line coverage under 1,500 seeds showed that hot topics, deep relay trees, snapshots of several chunks and abandoned backfills
  never ran. They now have seeds or a scenario. Queue limits of many megabytes are still reached only by unit tests.

## A second review of the known doubts

By a reader who had not written the code.

| Doubt | Result | Fix |
|---|---|---|
| A lagging follower causes a false `expired` notice | Reproduced, after both a pause and an isolation. An idle shard appends nothing that would correct the follower's log time, so it opened a feed without a touch. | Each touch that a replica proposes bounds the leader's clock from above. A tick when a follower returns was rejected: it leaves a window, and a slow link too. |
| A `partitioned` catalog leader stops voter changes | Reproduced in the controller; not run on real processes. A sole voter that was drained never got a successor either. | It replaces dead voters and then hands over. |
| Only a unit test guards fencing on stale reports | Seeds that are multiples of 16 now keep a leaderless report as the latest for 2.3 s, across a repair and the next crash. Without the guard, 6 of 400 fail; with it, none of 2,400. | |
| The restart scenario asserts no loss instead of the member list | **It was less strict.** It no longer looked at the replicas at the moment of readiness, and no crash followed the last restart. Its backfill is also too short to matter: a controller that ignores missing bytes passed 50 seeds. | It again requires 2f+1 complete voters, without the part that was wrong (a dead member may still be on record). A variant with a slow backfill catches that mutant and one that ignores the cluster's health. |

Reading the group protocol, the backfill and the controller found no further loss after one crash. It found one way to abandon a
range that still existed: a backfill remembered which members lacked it after they had copied it from a member that then left.
That would have left one replica incomplete while it reported no missing bytes. Only a unit test reaches it.

Seeds with the remainder 1 aim faults at snapshots of several parts and at slow backfills; none of 2,400 failed. They are less
sensitive than hoped: 1,000 of them missed the removal of the rule that applies entries before a snapshot. Two of the catalog's
guards, fresh reports after a deletion and the final configuration before one, also survived 1,000 of the new seeds. Scenarios and
unit tests remain the guards of those three. Removing each again fails a direct unit test:
`TestSnapshotKeepsTheEntriesThatCountedTowardACommit` for the first, and `TestOutgoingMemberIsDeletedOnlyOnCurrentEvidence` for the other two.

The first attempt at the `expired` test passed: a subscriber that stays gets a late touch in time. The notice needs one that
leaves at once and resumes near the end of the window.

## Tests of the cases that random faults rarely reach

| | Case | Test in `internal/testing/sim`, or in `internal/dev/verify` (v) |
|---|---|---|
| P1 | An entry of an earlier term is on a majority | `TestEntryOfAnEarlierTermOnAMajorityIsNotCommitted` |
| P1 | The last copy of a message is an unapplied log entry when a snapshot arrives | `TestSnapshotKeepsTheLastCopyInAFollowersLog` |
| P1 | A replica restarts at once, and the next dies when it is ready | `TestSecondReplicaDiesOnceTheRestartedOneIsReady`, `TestEveryBrokerIsRestartedInTurnWithoutClosingAConnection` (v) |
| P1 | A restarted broker is still copying messages | `TestRestartedBrokerIsNotReadyDuringASlowBackfill` |
| P1 | Brokers crash while links to the catalog's leader are broken | `TestCrashesAreRepairedWhileLinksToTheCatalogLeaderAreBroken`, `TestCatalogWorksThroughBrokenLinks` in `internal/catalog` |
| P1 | A node, a supervisor or a host fails; machines move to `serve` | `TestHostsSurviveTheirFaultsUnderLoad`, `TestMachinesMoveToServeByARollingRestart` (v) |
| P1 | Two of five replicas fail | `TestTwoOfFiveReplicasFailUnderLoad` (v) |
| P1 | Every interleaving of commit, election and reconfiguration in a small shard | `TestProtocolHasNoViolation` in `internal/broker/replica/model` |
| P1 | Shutdowns, power cuts and bad disks | `TestSeedsWithShutdowns`, `TestSeedsWithFaultyDisks`, `TestHeirOfAFileEqualsTheHeirOfItsReplica`, `TestShutdownsOfHostsUnderLoadLoseAndRepeatNothing` |
| P2 | A resent batch is half duplicate and half new | `TestResentBatchIsHalfDuplicateAndHalfNew` |
| P2 | Replicas start from snapshots among wills, expiring retained messages and pins; one diverges | `TestPresenceTrafficSeeds`, `TestDivergedReplicasAreReportedAndRebuilt`, `TestRestoredReplicasApplyIdentically` in `internal/broker/topic` |
| P2 | A copy arrives minutes late, or after a loss | `TestLateCopyIsNotAppendedAgain` |
| P2 | A topic expires and every replica is replaced | `TestNoPositionIsReusedAfterExpiryAndReplacement` |
| P2 | Conditional publishes and reads of a retained message race, and must be linearizable | `TestSeedsWithConditionalWriters` |
| P3 | A publish follows a confirmation at once, while leaders die | `TestPublishAtTheInstantOfConfirmationWhileLeadersDie` |
| P3 | Narrow and wide filters join and resume beside faults, purges and rules | `TestFiltersJoinAndResumeUnderFaultsAndRemovals` |
| P3 | The last message before a silence is lost on its way to egress | `TestLastMessageIsLostBetweenBrokerAndEgress`, `TestSourceCancelsAFeedThatWouldMissTheLastMessage` |
| P3 | An egress node and the leader fail together | `TestEgressAndLeaderDieTogether`, `TestLeaderAndGatewayFailTogetherUnderLoad` (v) |
| P3 | Latest-only subscribers are slow, restart, or resume on a replica that lags | `TestLatestOnlySeeds`, `TestLatestOnlyResumeFromAnOldCursorTakesNoMessageFromALaggingReplica` |
| P4 | A resume just inside and after the window | `TestResumeOfAnIdleTopicAtTheEndOfTheWindow`, `TestResumeAfterTheWindow` |
| P4 | A feed opens on a follower that was paused or isolated for minutes | `TestFollowerWithALaggingLogTimeCausesNoEarlyExpiry` |
| P4 | Memory is full, or should return after expiry | `TestRunawayPublisherIsRefusedBeforeOtherTopics`, `TestOnlyTheRunawayClientIsRefusedEvenAfterEveryBrokerHasRestarted`, `TestPurgeRemovesExactlyItsMatchesOnEveryReplica`, `TestMemoryReturnsAfterEachRound` |
| P5 | A retry reaches a leader that is cut off | `TestLeaderThatIsCutOffAcknowledgesNoRetry` |
| P5 | More than f replicas, or all, are lost | `TestLossOfAMajorityRefusesAndThenReportsTheGap`, `TestLossOfEverySourceDuringABackfill`, `TestCheckpointOutlivesTheLossOfAMajority`, `TestLossOfAMajorityAndThenOfTheWholeCluster` (v) |
| P5 | A removed candidate's term stays above the leader's | `TestRouteOfARemovedCandidateDoesNotHideTheLeader` |
| P5 | A gateway has no link to the leader | `TestGatewayWithoutALinkToTheLeaderServesThroughAFollower` |
| P5 | The pause after each kind of fault | `TestPauseAfterOneFault`, `TestPauseAfterTwoKillsInQuickSuccession` |
| P5 | A second fault follows the first, or coincides with it | `TestPauseAfterConsecutiveFaults`, `TestPauseAfterTwoBrokersFallSilentTogether` |
| P5 | A leader, follower, source or proxy is slow | `TestLatencyRecoversWhileOneBrokerStaysSlow`, `TestSlowLeaderOfAHotTopicIsReplaced`, `TestSlowProxyIsReplaced`, `TestFairlySharedCapOnOneBroker`, `TestOneSlowLinkBetweenAGatewayAndALeaderIsBypassed`, `TestOnlyASlowLeaderCausesAnElection` |
| P5 | All of a host's output is delayed; a catch-up reads from a capped broker | `TestDelayOfAllOutputOfOneHost`, `TestCatchUpFromACappedBrokerDelaysNoLiveMessage` |
| P5 | A broker dies and no client connection closes | `TestKillingABrokerClosesNoClientConnection` |
| P5 | Largest messages and a state transfer saturate the links for a minute | `TestSaturatedLinksCauseNoElection` |
