# The independent promise check

A model that wrote none of the product checked the [guarantees](../docs/guarantees.md) on real processes. The full check ran on dc16ca5, so it does not cover later fixes.

Within f failures, no record of that commit has a lost, reordered or wrongly repeated message, a delivered one that was refused, or a needless dead letter.
**One pause exceeded the 2 s of P5. Beyond f, two runs lost messages without a notice,** and the likely cause of one also applies within f. See [Failures](#failures).

## Method

The checker is a program outside of this repository. It uses the public SDK and shares no checking code with `hivelane verify`.
It runs `hivelane serve` hosts with trunks in a private network namespace, injects faults, records each publish, outcome,
confirmation, delivery, handler call and gap notice, and checks the record afterwards. All runs but the examples' use TLS and tokens.

| Promise | Clients | Rule |
|---|---|---|
| P1 | SDK, MQTT and HTTP publishers; a final read of the topics | Each acknowledged message within the window is there. No refused one is delivered. |
| P2 | All | Positions and messages map one to one, without gaps, in each publisher's order. |
| P3 | Permanent subscribers, a filter, 200 new subscriptions per second | Each gets every message that was published after its confirmation. |
| P4 | Positions, cursors and checkpoints that resume on a new connection every 1.5 s | Nothing is missed. |
| P5 | Permanent and new SDK subscriptions | No pause exceeds 2 s. Beyond f, a notice follows each loss. |
| MQTT | 14 reconnecting sessions, QoS 2 publishers and wills; `mosquitto_sub`, Paho Python 1.6.1, and MQTT.js over WebSocket | Nothing is missed or reordered. No will and no QoS 2 message is repeated. |
| HTTP | Requests that are repeated with their `Idempotency-Key` on random hosts | One copy, at one position. |
| Groups | A healthy group; a shared subscription; a group whose handlers are slow, fail, hang, ask for retries, leave, and all fail for up to 50 s | Each message succeeds in order or is a dead letter. Only a message that always fails is one. Concurrent calls on a topic have distinct fencing tokens. |
| Stored state | 300 retained messages; an idle session, checkpoint, group and shared subscription; a retention rule; a ban | Each still has its effect, and the idle consumers get exactly their backlog. |

The 25 random faults kill, pause, starve, isolate, restart or wipe a host, kill or pause one node, drop a host's peer traffic in one or both directions, cut one link or port,
cap a host to 2 Mbit/s, delay its traffic by up to 3 s, or drop 2, 10 or 30% of its packets. The next one starts when the cluster is healthy.
P5 names no bound for random loss, saturation or more than f failures, so those pauses are only measured.

The checker detected all of 45 corruptions that were planted in a passing record, among them losses and reorderings for each kind of MQTT subscriber, duplicates, a needless dead letter and a pause of 2.1 s.
It also detected faults that were planted in a running cluster: a purge, a removed ban and rule, a paused majority and a kill of all hosts.

Jobs were pinned to their own CPUs, 20 of a machine's 32; only mostly idle ones shared them in pairs. **The load average was still 42, and up to 83,** against a goal of under 32.
Other work ran on the other 12 CPUs. Those of the two long runs were 64 and 75% busy, and steal time was 15 to 24% in the first minutes.

## Runs

A violation is one of any rule but the pause. P5 does not limit the pauses in parentheses.

| Run on dc16ca5 | Duration | Acknowledged | Deliveries | Longest pause | Violations |
|---|---|---|---|---|---|
| f = 1: 5 hosts and a gateway host of 4 nodes each, 258 faults | 31 min | 1,917,057 | 16,107,915 | 1.86 s | 0 |
| f = 2: 6 hosts and a gateway host of 2 nodes each, 224 pairs of faults | 31 min | 1,878,650 | 15,907,823 | **2.32 s** | 0 |
| 6 separate VMs of 3 nodes: a power loss, three partitions, three delays of 600 ms, a pause and a cap | 5 min | 314,476 | 2,289,570 | 1.39 s | 0 |
| Only delays and random loss | 3 min | 167,353 | 1,507,044 | 1.48 s | 0 |
| Brokers at 69 to 76% of their memory limit | 4 min | 211,078 | 1,921,707 | 1.77 s | 0 |
| Messages of up to 1 MiB | 2 min | 81,588 | 733,031 | 1.27 s | 0 |
| Faults during two outages of all handlers | 2 min | 105,672 | 960,237 | 1.33 s | 0 |
| Faults while all peer traffic shares 130, then 20, then 8 Mbit/s | 2 min | 110,723 | 1,042,138 | 1.42 s, then (21.1 s) | 0 |
| Faults while 6 nodes on one CPU are offered 400,000 unrecorded publishes/s | 2 min | 70,854 | 631,533 | (4.8 s) | 0 |
| Two or all of three hosts paused or partitioned, for up to 34 s | 2 min | 43,357 | 444,750 | (34.3 s) | 0 |
| Two and then all of three hosts killed | 2 min | 89,614 | 756,690 | (7.9 s) | **One MQTT session got no notice** |
| Upgrade, with the SDK of 4feb343 | 3 min | 174,780 | 1,643,322 | 1.58 s | 0 |
| Upgrade, with the new SDK | 3 min | 189,183 | 1,769,096 | 1.48 s | 0 |
| The Go and Python dispatch examples of 4feb343 under faults; all 1,936 offers arrived | 1 min | 53,928 | 492,258 | 1.21 s | 0 |

No SDK publish of the first three runs failed. Random loss paused deliveries for at most 1.67 s.

Each **upgrade** starts five hosts of 4feb343 with the stored state above. Under load it upgrades them, rolls all back, upgrades them again,
finalizes, and restarts them, with a check of that state after each step. One run has faults in the mixed cluster, and the other after finalizing.
The tests of 4feb343's examples, including the rider's page in Chromium, also passed against the new binary.

`hivelane demo` passed. So did five runs of `hivelane verify` for 2 minutes: on nodes, on 3 hosts of 2 nodes, on 6 hosts of 4, and with the two seeds that failed in the earlier check.

## Failures

| Failure | Evidence | State on dc16ca5 |
|---|---|---|
| **An MQTT client that misses one CONNACK is never told of its gap** | After all hosts were killed, one of 14 sessions never saw Session Present = 0, and missed all 70,799 later messages. The likely cause: the next CONNECT resumes the new, empty session. A purge and one unread CONNACK reproduce that without any host failure, also on 4feb343. | Open |
| **A slow gateway host and a second failure** | At f = 2, 1.07 s of delay on all of its output and a killed broker host, at once, paused 63 topics for up to 2.32 s. A rehearsal on 4d83fbc had 2.01 s with a cap and a partition. | Open, not traced |
| **Copies of two isolated brokers' data directories** | Both sides of the partition acknowledged publishes, and subscribers missed messages without a notice. That is beyond f, and cluster.md forbids such copies. The only connected gateway had become degraded by preemption, and clients then paused for 22.7 s, probably on the isolated one. | 1 of 6 runs, and 0 of 7 on 37a9552; not traced further |
| Recovery from an overload | After 20 s at 500,000 publishes/s, a script permits failures for 10 s. 5,835 refusals came in the next 5 s. | Open; 477,120 in the earlier check |
| Congestion with a restart starts repairs | At 20 Mbit/s, a host was down for 1 s. 15 s later, 63 shards were moving and none was unavailable. | Open; no rule checks it |
| A shared subscription outlives its last session | A new member got 10 earlier messages, unlike in MQTT 5, section 4.8.2. | Documented |
| An HTTP retry is stored twice beyond f | The key does not survive a re-created shard, although the first copy was delivered. Two topics had such a copy. | Documented |
| Paho Python 1.6.1 stores a QoS 2 publish twice | Once in each of two rehearsals with congestion, and never on dc16ca5. | Documented |
| Paho Python 1.6.1 stops after a failed TLS write | Its network thread ends with `SSLEOFError`. The checker restarts it, and it then misses nothing. | A fault of the library |
| MQTT.js reports a stored QoS 2 publish as failed | A repeated PUBREL got the reason code 0x92. | Fixed in c81a1e7 |

The rehearsals led to two exemptions, which had no second review. Beyond f, the check omits a topic on which an HTTP or QoS 2 publish is stored in two epochs.
While a host of 4feb343 runs, it only counts the code 0x92, which came four times.

## After the last fixes

Seven product commits followed, up to b7d5f47, among them the fixes for the unread CONNACK and the delayed gateway. An author of the product then ran the checker's short mode, and all 18 jobs passed.
They include both upgrades, the kill of all hosts, and 5 minutes each at f = 1 and f = 2, with pauses of up to 1.88 and 1.40 s. They omit the copied directories and the recovery from an overload.

On three VMs with trunks, delays of 1 and 1.15 s on all of a host's output paused `hivelane verify --server` for 0.93 to 0.98 s, with and without `--broker-cores`, in one run each. They had paused it for 2.1 and 2.4 s.
88b1f9d tests the number of terms and a new consumer's notice again.

## Reproductions of earlier faults

The scripts that reproduce the faults of the last two releases ran as well. With the local runs above there were 156 jobs in 33 minutes, of which 147 passed, including
the reconnect storm and the congestion collapse with their short and long triggers. Six failures are in the table above; the shared subscription's script ran in two versions.
The other three, marked with *, expect behavior that this release has changed. Others would pass without checking anything, so adapted copies ran beside the originals.

| Scripts | Adaptation |
|---|---|
| Six that read `dead-letter/NAME` | `dead-letter/NAME/#` |
| The leak of dead letters | Permissions by topic; it also requires a dead letter |
| A refused dead letter that blocks a member* | The worker asks for a retry instead of exiting |
| Two with `sub --group` | `--exec cat` |
| Wills* and abandoned groups | `purge --yes`; the banned subject has no rate debt |
| An MQTT.js worker* | `handleMessage`. An `async` listener still loses messages, as documented. |
| Three simulator tests | The new internal API for batches; the original no longer compiles |

## Changes to existing tests

63 existing files of tests and test tools changed from 37a9552 to dc16ca5. No simulated fault scenario has a looser limit, timing, workload or seed, and three became stricter:
the light phones' p99, the repair after a broken link, and the slow broker's load. These other tests check less than before:

| Test | Change |
|---|---|
| `TestBackfillWindowYieldsOnlyToDelayThatItCauses` | The window has two rounds of replies to converge, instead of one. |
| `TestRetryBudgetDelaysOnlyRetriesAfterBusy` | Its successor for the new window expects 256 retries at once, instead of 100. |
| `TestGatewayReportConfirmsAChallenge` | Deleted with its mechanism. Its successors in `peer/link` check the verdict, but not the number of terms. |
| `TestSubPrintsOneLineForTheGapsOfAllShards`, `TestPreviousSDKGetsAGapNoticeForEachShard` | The consumer exists before the purge, so they no longer cover a new one. |
| `TestSecondDialWaitsLongerWithALongKeepalive` | It covers only an accepted dial. New tests cover an unanswered one. |

## Not covered

- P6, the target's scale, clock steps, a reboot, and the move from bc64e2f.
- Pauses as MQTT clients see them, and retries by MQTT members.
- Stock clients, wills and failing handlers after more than f crashes, and failing handlers during an upgrade.

## The earlier check

Another model checked befb40b with a similar program, and 7773169 more briefly, at a load average of 14 to 150. No checked record had a lost or reordered message.
Its runs of 31 minutes had 332 faults at f = 1 and 196 pairs at f = 2, with pauses of up to 1.85 and 1.94 s. Four upgrades passed, and 136 of 154 jobs exited with 0.

| Finding | Evidence | Since then |
|---|---|---|
| The catalog deadlocked | In hashicorp/raft 1.7.2, one failed response can block the pipeline to a voter forever, while heartbeats continue. 4 of 6 targeted clusters stopped, and none in 28 rounds without pipelining. | Fixed in e41fc44 |
| [Two slow machines in a row](node-health.md#two-slow-hosts-in-a-row) | `verify` paused for 5.3 s with seed 942767730, and for 4.0 s with seed 1969952071 at a load average of 106. | Both seeds pass |
| A delayed host | 600 ms on all of a VM's output paused 44 topics for up to 2.64 s. | 1.29 to 1.39 s |
| Goodput while nodes are stopped for a quarter of the time | The nodes were 31% idle, where a script permits 8%. | 2.3% |
| Long congestion started repairs | At 40 Mbit/s, 464e07c had 1,002 of 1,024 shards unavailable and 474 moving, and befb40b up to 14 moving. | See above |
| A kill 6 s after a broken link stopped shards | Three scripts passed only with a wait of 34 s. | They pass unchanged |
| A new group got two gap notices | One script. | It gets one |
| A needless dead letter | One, in `verify` on 464e07c. | Not seen after 0a07945 |
| A QoS 2 publish was stored twice | After an outage of 2 minutes. | 7f920b0 raised the limit to 3 minutes; not run again |
| `mosquitto_sub` with TLS exits when its gateway is killed | It missed nothing once restarted. | Documented |
