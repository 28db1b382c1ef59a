# The record before the sixth version

A model that wrote none of the code listed 23 groups of promises from the brief and the manual. It recorded what SDK, MQTT, HTTP and group clients sent and got back under faults, and checked that record against each.
No acknowledged message was lost within f or by a shutdown, and every message that a kill of all hosts lost was reported. It found one wrong answer and three causes of pauses above 2 s.

| Find | State |
|---|---|
| [SDK-9](bugs/bug-SDK-9-interrupted-read-looks-complete.md): a `ReadRetained` that a loss beyond f interrupted looked like an empty state | Fixed |
| [PAU-13](bugs/bug-PAU-13-clients-wait-on-an-isolated-gateway.md): MQTT and HTTP clients waited on an isolated gateway for up to 3.3 s | Fixed |
| [PAU-14](bugs/bug-PAU-14-leave-through-a-silent-gateway.md): a member that leaves through a silent gateway pauses its topics for 2.3 to 2.4 s | Open |
| [K44](bugs/bug-K44-pauses-add-up.md): two gateways that lose their peers in succession paused an SDK client for 2.04 s | Open |

## Method

Each run had 2f + 2 hosts with all roles and one with only gateways, on five CPUs of a busy virtual machine, with 1,024 shards, a shard key and no TLS. The load was about 400 publishes/s.
The clients used filters, checkpoints, resumes around the window's end, sessions, wills, groups, dead letters, retained and conditional publishes, histories, latest-only delivery and event streams.

A fault came about every 12 s: a kill, power loss, wipe, restart, pause or partition of a host or a node, at f = 2 also of two, or the loss of every majority.
Each run also had two overloads, a `hivelane shutdown` and a SIGKILL of all hosts. All 98 violations that were planted in a record were detected, with at least one for each rule.

| Commit | f | Minutes | Faults | Acknowledged | Deliveries | Longest pause: SDK | Groups | MQTT | HTTP |
|---|---|---|---|---|---|---|---|---|---|
| 41f1ee7c | 1 | 30 | 150 | 675,916 | 14.8 million | 1.1 s | 2.3 s | 3.0 s | 1.8 s |
| 41f1ee7c | 2 | 30 | 137 | 672,773 | 14.7 million | 2.0 s | 2.6 s | 3.3 s | 2.1 s |
| 89c65988, with PAU-13's first fix | 1 | 14 | 67 | 322,388 | 7.9 million | 1.7 s | 2.2 s | 3.3 s | 3.0 s |
| The same | 2 | 14 | 61 | 312,678 | 7.6 million | 1.7 s | 2.4 s | 1.8 s | 2.0 s |
| With its final fix; only hosts that lose their peers, in one or both directions | 2 | 4 | 24 | | | 1.1 s | 1.2 s | 1.5 s | 1.2 s |

The pauses are those of the faults within f, outside the overloads. The recorder stalled for at most 30 ms in them. For MQTT and HTTP, they omit the wait for a host that was silent to its clients ([K42](bugs/bug-K42-listeners-wait-for-their-keepalive.md)).
In the overloads of the first two runs, SDK clients paused for up to 4.4 s, of which the recorder stalled for up to 2.8 s, and MQTT groups for up to 9.4 s.

## The release candidates

Each ran for 30 minutes at f = 1 and f = 2, with 134 to 153 faults and about 17 million deliveries per run. None lost, skipped or reordered a message within f or at a shutdown.
**Three of these four runs broke another rule.**

| Commit; f | Finding | Cause |
|---|---|---|
| 00c565d1; 1 | Groups paused for up to 2.3 s | PAU-14 |
| 00c565d1; 2 | After the kill of all hosts, a delivered message got a plain 412 | [HTP-1](bugs/bug-HTP-1-conflict-after-a-loss-lacks-its-mark.md), fixed |
| | An MQTT connect took 3.0 s | PAU-13b, fixed |
| 5894a9d3; 1 | The repetition of an idempotency key got 422 | The checker's fault. The kill of all hosts had lost the key, and the checker had then stored another body under it, with the mark |
| | After three of four broker hosts had been paused for 6.5 s, five messages reached a group with the attempt 2, although no handler had failed | **Open.** 18 SDK clients closed their connections to isolated gateways just as those became healthy. `GetMemberCloseReason` takes such a close for a crash, unless the client was asked to move. That this member was one of them is inferred |
| | A group paused for 3.9 s when a host was isolated | PAU-14, and then the end of the isolation. The old gateway's delayed `GroupDetach` probably restarted the member's 1.5 s |
| 5894a9d3; 2 | An MQTT client paused for 2.5 s after another host had lost its peers | Its own host became slow during that repair, and was quarantined. The client then moved to the host that had just returned |
| | Three MQTT connects took up to 2.8 s when the catalog's leader was paused and another host restarted | **Open.** They ended just as that host joined the cluster. Its supervisor listens from the start, so they probably waited in the accept queue |

The causes at 5894a9d3 come from the record, the logs and the code. None was reproduced, so none has a test.
The attempt needs one rule for a member that closes after any fault of its gateway, in place of today's cases. A host could refuse clients until a node has joined.

Both runs of 5894a9d3 also had PAU-14, and one had K44. SDK clients outside groups paused for at most 1.9 s in them.

## What the checker got wrong

- A timeout of 1 s in every MQTT and HTTP client hid most of PAU-13. Some clients have 5 s from the third run on, and only a host that is silent to clients excuses a wait.
- It took the retained messages of a new session for duplicates, and expected a session with a gap to end before its remaining messages. The manual permits both.

## Observations that are no bug, or were not traced

- After a loss, a history's `WindowStart` moves later by the time for which its shard has had no leader since, once by about 10 s. It then claims less than the history has. A review showed that the checker's allowance for it could hide missing messages; it hid none in the records of 00c565d1.
- A history that was read 20 s after a kill of all hosts took 4.4 s, while a further host was down. It probably waited for that survivor, as the [manual](../docs/cluster.md#losing-a-shards-majority) says.
- At 41f1ee7c, an SDK member repeated one message after its gateway hung. The hang came within milliseconds of a dead letter of that topic. It was not traced further.

## Not checked

Slow machines, clocks, disks, a loss beyond f with running survivors, purges, full memory, tokens, TLS, WebSocket, stock MQTT libraries, the load balancer, and the latency at the target load.

## The check of the seventh version

It ran after the last change of the code, 34d9438d. Later commits change only tests and documents. **The record and the seeds each found a new bug, which is open.**

### The record

A model that wrote none of the code ran another one's checker: about 200 SDK, MQTT, HTTP and group clients in twelve scenarios, of which six used TLS and tokens. The faults were kills, power losses, pauses, partitions,
starved hosts, full memory, old and damaged disks, shutdowns and kills of everything. The CPUs were saturated at times. All 78 planted violations were detected.

| | f = 1 | f = 2 |
|---|---|---|
| Minutes with faults, in sum | 31.6 | 31.7 |
| Faults; shutdowns; losses beyond f | 182; 26; 40 | 182; 29; 38 |
| Acknowledged publishes; deliveries | 503,020; 12.4 million | 491,332; 13.0 million |
| Longest pause after a single fault, s: SDK; groups; MQTT | 1.5; 1.5; 1.7 | 1.3; 1.2; 1.3 |
| The same for HTTP, with its clients' timeouts on silent hosts | 2.0 | 4.2 |

The brokers lost no acknowledged message within f or at a shutdown. These findings are new:

| Finding | Runs | State |
|---|---|---|
| FIN10-1: after one host has restarted from an earlier copy of its directory, returning latest-only filters keep missing or stale state without a notice | Once, and then 4 of 4 repetitions, against 0 of 9 controls | Open |
| An SDK member's gateway was cut off just after another host's kill, and other members repeated 8 of its messages. Its 1.5 s probably ended just as it reconnected | Once, on saturated CPUs | Not reproduced |
| A message with an expiry of 2 s was dropped at least 0.25 s early. Its publisher had just reconnected, and its estimate of the gateway's clock probably lagged | Once, on saturated CPUs | Not reproduced |
| Beyond f, a session that is about to end reused packet identifiers, so QoS 2 clients skipped new messages until then | 71 and 36 cases | Not traced, and not in the manual |
| Beyond f, an `expired` notice followed later messages | 24 cases at f = 2 | Not traced |

The other rules that fired were attributed from samples: to RTY-3b, UNL-14 and CLI9-7b, to documented behavior, most of it beyond f, and in one case to the checker.
The checker excuses most rules on state after a loss beyond f and every dead letter of a batch group, and judges no pause after faults of two hosts.
It has no wrong clocks, slow or full disks, overload, `group seek`, stock MQTT libraries or load balancer.

### The upgrade

Another tester's eleven checks all passed. A loaded cluster of 9bf675b9 was upgraded, rolled back, upgraded and finalized, with faults while it was mixed, under clients with that version's SDK.
Its backups opened whole, also with the archives of an earlier shutdown and with a dead host, and its examples compile with the new SDK.
An earlier run had lost messages after a rollback. That was DUR-1 of 9bf675b9, which the changelog's third step now avoids.

### The rest

| Check | Result |
|---|---|
| `TestSeeds`, 100,000 seeds from 2,000,001 | 41 million acknowledged publishes and 4.2 million faults. No loss or wrong answer. **One seed failed:** its leadership returned to the preferred member after 213 s, against a limit of 3 minutes |
| MQTT: 22,000 seeds; shutdowns and faulty disks: 9,000; further ones with slow disks, conditional writers and latest-only topics | None failed |
| Groups: 6,000 seeds | **Four failed.** Three are SIM10-4, which is open, and one is the checker's fault |
| Filters: 3,000 seeds of each of three tests | **Nine of `TestFilterSweepsUnderFaults` failed.** In six, a repair did not end within 3 minutes, and in three the messages took 4 to 7.5 minutes. [They are not traced](leads-open.md) |
| The scripts of earlier reports | [272 cases](release-scripts.md#all-three-sets-with-the-seventh-versions-final-code), without a regression |
| The speed | [As fast as 9bf675b9](speed-targets.md#the-release) on `backend.toml`; better and worse figures for phones |
| An empty home directory and empty caches, on the same machine | The README's demo passed after a build from an archive, and after `go install` from a local Git URL. `make test` passed in CI |
| The manual and the changed tests | A model that wrote neither read them at 68abee26. It corrected five sentences, restored two control cases, and found no fix that is half enabled. Three promises had narrowed without an open bug, which the changelog now lists |

That reader found three more narrowings, which remain: a full broker gives no position for an unknown topic's history, a gateway's crash can repeat Session Present = 0 for a session without subscriptions, and UNL-20's needless gap remains across a shutdown.
