# Design review and first-use trial

A model that wrote none of the code read the publish path, used the product from its README, and wrote two new workloads.
It did not read the catalog, retention or filter code line by line.

## One publish, socket to socket

| Step | Function | Copy of the payload |
|---|---|---|
| Read | `transport.conn.read`, `gateway.session.handlePublish` | None, unless the frame spans two reads |
| Route | `ingress.Ingress.Publish` | Into the send queue of the leader's link |
| Append | `broker.handlePropose`, `replica.Group.Propose` | Into the log |
| Forward | `replica.Group.broadcast` | Into each chain's send queue |
| Commit | `replica.Group.handleAppend` | Into the follower's log |
| Apply | `topic.Shard.applyPublish` | Into the retention store |
| Feed | `broker.shard.HandleMessage` | Into each egress node's send queue |
| Deliver | `egress.handleFeedMessage`, `distributeMessage` | Into each subscriber's send queue |

The path is direct: it crosses no goroutine or channel, and each copy is into a store or a send queue. The SDK and MQTT share
`internal/sdk/producer`; both protocols share ingress and egress. No structural change was called for.

## Checks of the whole tree

| Check | Result |
|---|---|
| Runs of 6 or more equal lines | The 40 longest of 103 are import lists, struct declarations, metric lists and the frame codecs' shape |
| `deadcode -test` | Nothing, in either module. Without tests: five SDK options and three test aids |
| Size | No file above 400 lines, no function above 75 |
| Libraries | Flags, TOML, JWT, TLS, metrics, WebSocket framing and the catalog's Raft come from libraries |
| Dependencies | Viper served only to call the TOML parser, which the command now calls itself |
| Vocabulary | Renames such as `victim`, `turnAway`, `dealer` and `Judge` |

Left as it is, with the reason:

- `timer.Queue` is a second heap beside `container/heap`, whose `Push` would allocate for each entry.
- There are three histograms: fixed Prometheus buckets in `telemetry`, HdrHistogram in `history`, and the benchmark's own, which
  is sent between processes. The last could be HdrHistogram too. Replacing it would have changed the instrument between measurements.
- `--io-model` has no use in production, but it is the only way to run the macOS code in a Linux process.
- Accessors are mostly `GetX`, but `retention`, `topic` and `stream` use Go's bare nouns (`EndOffset`, `QueuedBytes`).

## Faults that use revealed

| Trial | Fault | Fix |
|---|---|---|
| `hivelane dev` twice | The second reported success | See [node.md](node.md) |
| `hivelane dev --credentials` | The printed commands lacked the CA and the token | They have both |
| `--join` at a client port | The error was about a frame of 89,456,640 bytes | It names the mistake |
| `maintenance.toml --mqtt --scale 0.01 --seed 5` | 108 messages counted as lost. A gap notice had no position, so on an idle topic the client could not move past the gap | The notice has `position` |
| The same run | 1,000 deliveries out of order. The benchmark drew a new client ID at each reconnect, so nothing tied a late copy to its publisher | It keeps the ID, as real clients do; the gateway then drops the late copies |
| The tests under the race detector | The simulator took 245 s on 32 cores, although it shares nothing between goroutines | It runs without the detector |

## Small and large inputs

Single runs against `hivelane dev` on a 32-core VM with a load average near 25.

| Client | Small | Large |
|---|---|---|
| `hivelane pub`, which uses the SDK | One message in 31 ms; 2 million lines in 4.4 s, limited by the client's CPU | 300 lines of 1 MiB in 2.3 s |
| `hivelane sub --earliest` | 2 million in 0.6 s; 4 million through a filter in 1.3 s | 300 MiB in 0.7 s |
| `mosquitto_pub` | 50,000 in 0.4 s, 2.3 s and 3.2 s at QoS 0, 1 and 2 | 100 of 1 MiB in 0.7 s |

## The new workloads

`maintenance.toml` was correct at scale 0.01. Services paused for at most 1.75 s. Phones on the paused gateway waited for all of
its 5 s, because of their keepalive. Three more seeds at scale 0.02, with MQTT, TLS and a relay tree, were correct too. They ran
beside the test suite, and services paused for 2.1 s, 7.4 s and 1.5 s.

Repeated, the run with `--tls --seed 11` still paused services for 4.5 s and 4.8 s, when an isolated gateway moved its 2,419 clients
at once. The wrong guess was that the services' handshakes queued behind the phones' on the other gateway. The generator was up to
3.6 s late, busy with its own side of the handshakes: with `--generator-processes 16` the pause was 1.46 s.

`stadium.toml` was correct at scales 0.02 and 0.15, and missed the 5 ms limit. Removing classes at scale 0.1, on six server cores
that other programs also used, in single runs:

| Classes | p50 of `trip_riders` | p99 |
|---|---|---|
| Without the synchronized burst | 0.24 ms | 17.7 ms |
| Also without the payloads of 16 KiB to 1 MiB (27 MB/s) | 0.17 ms | 7.8 ms |
| Also without the bursts of 200 | 0.15 ms | 5.1 ms |

So large payloads probably delay small topics: a link is one ordered stream, and a frame of 1 MiB is copied whole at each hop. The
host was too noisy to separate that from page faults in the growing retention store. This is open.

## Second review: the changes since 6ea1b29

Another model that wrote none of the code read every changed line of the server and the SDK up to 2b7df86, and the benchmark's
phone loop. It did not read the changed tests or the rest of the generator.

The path of a publish is the one in the table above, with two additions. A paced link copies each frame once more, into
`link.pacedQueue`. A secondary chain gets its copy later, from `replica.Group.sendToSecondaries`.

### Faults

Both were in what the new subject quotas need from a snapshot.

| Fault | Effect | Why no test saw it |
|---|---|---|
| A snapshot left out each record's owner | A repaired replica charged nobody, so it accepted writes that the others refused, and the replicas diverged | The test restored a snapshot and then wrote every record again, which set the owners again. Replicas are compared by their snapshots, which lacked the field on all of them |
| Reading a snapshot checked each retained message against its publisher's share | A share depends on the order of the writes, and a snapshot is in the order of the names. A valid snapshot was rejected as malformed, so the shard could not be repaired | The test restored a snapshot with one publisher |

Commit 45eb21d fixes both. `TestOneOwnerCannotLockOutTheOthers` failed on each before it.

### Checks of the whole tree

| Check | Result |
|---|---|
| New runs of 6 or more equal lines | Three, all in the imports or the setup of tests |
| `deadcode -test` | Nothing, in either module. Without tests: the same five SDK options, and the test aids |
| `golangci-lint` | One formatting error |
| Size | No file above 450 lines |
| New switches | None in the server. The benchmark has `--phone-sdk`, which checks its phone loop against the whole SDK |
| Logic written twice | The benchmark had its own prefetch beside `internal/base/prefetch`; 494658a removes it |
| Vocabulary | `ledger` is now `usageAccount`, and `dissolveSecondaries` is `resetSecondaries` |

Left as it is:

- Egress and the filter feeds each choose their source (`chooseSource`, `selectSource`). Both now prefer the first commit point,
  a rule that had to be written twice and was at first missed in one ([secondary-chains.md](secondary-chains.md)).
- The prefetch code knows the field order of other packages' structures (`HotBytes`, `subscriberPrefetchBytes`). A reordering
  would cost speed and fail no test.
- The capacity search repeats a run that failed on its tail but never one that passed, which favors a higher result. It treats
  all targets alike, but its results are not comparable with those of the earlier search.

### First use

From a fresh clone, `go run ./cmd/hivelane demo` passed in 20 s on two cores, with the build, and the binary in 11 s on one. The README's
other commands and `examples/dispatch` worked as written. `examples/rider` named its missing `npm ci`, and was not run further.
Eleven of 12 rewritten forms of `pub`'s input gave the same messages; the empty file publishes nothing. Of 24 forms of a configuration
file, 18 gave the same settings, and the 6 that are not TOML or lack a setting were rejected.

Single runs against `hivelane dev`, on 14 cores of a VM with a load average near 35:

| Lines | `pub` (s) | `sub --earliest` (s) | With `--json` (s) | Through a filter (s) |
|---|---|---|---|---|
| 1 of 32 B | 0.03 | 0.03 | 0.02 | 0.04 |
| 1,000,000 of 32 B | 1.28 | 0.40 | 0.44 | 0.66 |
| 100,000 of 1 KiB | 0.29 | 0.35 | 0.32 | 0.49 |
| 10,000 of 16 KiB | 0.70 | 0.81 | 0.70 | 0.93 |
| 200 of 1 MiB | 0.96 | 0.47 | 0.50 | 0.37 |

| Other case | Time (s) |
|---|---|
| SDK, 1,000,000 publishes on 1, 1,000 and 1,000,000 topics | 1.2, 2.0, 1.8 |
| Reading those through a filter | 0.6, 0.5, 1.3 |
| `sub` with 50,000 topics of 10 messages | 1.0 |
| `mosquitto_pub`, 50,000 of 32 B at QoS 0, 1 and 2 | 0.3, 2.1, 2.9 |
| `mosquitto_pub`, 100 of 1 MiB at QoS 1 | 0.7 |

The worst gap was MQTT at QoS 1, at 2.1 to 6.8 s. The wrong guess was the 2 ms deferral of acknowledgments: the gateway's loop was 30%
busy on average, and defers only above 50%. The client keeps 20 publishes in flight, and each 20 cost a round trip through a majority. With
`-M 1000` the same input took 0.9 and 1.1 s, so the server was not changed.

## Third review: the whole tree at c27f2c6

A third model that wrote none of the code read the server, the SDK and the examples line by line. It did not read the benchmark,
the simulator, most of `internal/wire`, or most tests.

### Faults

| Found by | Fault | Fix |
|---|---|---|
| `.ci/run` on two cores | hashicorp/raft handles heartbeats on each connection's goroutine. One that arrived during a shutdown wrote to the closed store and panicked, and two at once could lower the term | 8a04106 passes them to Raft's main goroutine. A lock around the store would have fixed only the panic |
| A delay injected into the catalog's log writes | After that fix, heartbeats waited behind a follower's write. Writes of 0.6 s did no harm, but with 1.2 s the lease ended in every term, and no cluster formed | 5118c0e answers a heartbeat of the current term at once, which changes no state. With 1.2 s, a test cluster forms in 14 s, as it did before 8a04106 |
| Reading | Six places read a text file, each in its own way. `--tls-ca` rejected a file with a byte order mark | `internal/base/textfile` |
| Reading | After a gap notice, the page of `examples/rider` kept its old position | It takes the notice's position |
| `hivelane pub` at an admin port | The error was about a frame of 5,264,468 bytes | It names the wrong port |

One margin is narrow. By calculation, the largest result of a filter scan is about 3.9 MB: topics of 1 KiB with empty payloads,
and then a message of 1 MiB. The limit of a peer frame is 4 MiB.

### Checks of the whole tree

| Check | Result |
|---|---|
| `deadcode -test` | Nothing, in either module. It misses fields and the methods of live types; a count of identifiers found more than ten that nothing read, mostly counters. They are removed |
| Runs of equal lines | Of the 50 longest of 111, one was logic: the setup of two MQTT tests |
| Logic written twice, found by reading | Filter matching in `auth`, the text of a position, role names, placement defaults, and an atomic file write that `renameio` already does |
| Files with two jobs | The command's batch writer is now apart from its line reader |
| Switches | None removed |
| Vocabulary | Renames such as `debt`, `obstacle`, `survey`, `bystander`, `hog` and `hasRoom` |
| Coverage | `retention.AllocatePage` has a test again |

Left as it is:

- `gateway.Refusal` and `filterfeed.RequestError` have the same shape.
- The benchmark parses TOML with another library than the server does.
- No client sends `wire.RecordDelete`. Removing it would change the numbers of replicated operations.

### CI on two cores

`.ci/run` passed at 37f607f in 788 s, from a fresh clone with empty build and lint caches: 476 s for the tests, 99 s for lint, and
207 s for the installation check, which compiles four platforms. The slowest packages were `bench` (75 s), `client` (52 s, or 20 s
in a later run), `verify` (49 s), `mqtt` (42 s) and `topic` (35 s).

None was shortened. In `client`, `mqtt` and `topic` no test takes 10 s. `bench` and `verify` run real clusters, and more of those
at once on two cores would risk timeouts.

### First use

On two cores, these worked as written: the demo (13 s with a warm build cache), the quick start, the commands in the pages on MQTT,
security, operations and workloads, and both examples. `examples/rider` ran in Chromium: after 1 s offline it recovered 10 messages
and missed none, and after a longer time than the retention it showed the gap.

| Input | Rewritten forms | Same result | The others |
|---|---|---|---|
| `pub`'s standard input | 12 | 11 | The empty file publishes nothing |
| Configuration file | 26 | 13 | Rejected, with the cause |
| Workload file | 29 | 12 | Rejected, with the cause |

## Fourth review: the changes since 4feb343

Another model that wrote none of the code read these closely, also for a cluster mixed with 4feb343: trunks and the link's tunnels and pacing,
complete erasure with backfill and scans, the version gate, consumer groups with their SDK side, HTTP publishing, the safe stop and the watchdog,
admission and the SDK's limits, placement's memory rule, and the detection of congestion. It did not read the admin API, the dashboard, the other health estimators, `diversion` or the benchmark.

### Faults

| Found by | Fault | Fix |
|---|---|---|
| Reading | A broker panicked if part of a backfill reply's range had expired in flight, and another reply had filled part of the rest with zeros | 237206e. `TestBackfillOfARangeThatHasPartlyExpired` failed before it |
| The author | One purge gave a filter or a group 30 gap notices on a real cluster, and a shard with more than 65,536 topics gave false ones | c8bbfbb: one notice, and none false with 140,000 topics; see [retention-rules.md](retention-rules.md) |
| The author | Rules were outside the memory account | Each counts 640 B per shard; one without samples measured 310 B |
| Fuzzing | `duration_s = -` in a workload file made the TOML parser panic | ff36c8a upgrades it |

These remain:

| Fault | Evidence | Why it stays |
|---|---|---|
| A filter's gap notice can precede older surviving messages, and repeats after a reconnect or a further removal | By design | Erasure keeps only each topic's last removed offset. More would bring back a cost per message |
| The search for a removed match restarts when the rules advance, so it may not end above 10 million topics in one shard | Calculation | No measured shard is near that |
| A removed redelivery gives a gap notice also to filters and groups that would not have got it | A test of one shard | A scan does not name its group. It needs `group redeliver` and a reader behind the removal |
| A host whose brokers are all hung does not stop on the first signal | It still waited after 40 s | Only a broker can ask the catalog, and a hung one may hold needed replicas |
| Congestion has absolute thresholds, so a cluster whose idle round trip exceeds 150 ms would never leave it | Reading | No measured cluster is near that |
| A token's `bytes_per_second` leaves out up to 32 KiB of headers per message | Reading | It is documented |
| `hivelane_trunk_takeovers_total` counts 2 to 8 at a start without a fault | The simulator | The cause was not traced |

### Changed tests

Each test that lost or changed a line from 4feb343 to fa33ece was compared with its earlier form.

| Test | Change | Verdict |
|---|---|---|
| `trunk`: a paused destination | Its timeout rose from 300 ms to 1 s | Restored, with a broker as the destination |
| `trunk`: hosts share connections | It no longer checked all 20 s for dials and lost sessions | Restored, except for lost sessions in the fleet that crosses the threshold for trunks |
| `trunk`: an invalid chunk; `httppublish`: 413 before the body | Lost in rewrites | Restored |
| `diversion`'s `findTunnel`; `trunk`'s owners; `node/trunk_linux_test.go` | Follow the new design | Accepted: the limits are the same or stricter |
| `TestLatencyRecoversWhileOneBrokerStaysSlow` | Random reads stop before the probe if no host is quarantined, because seed 3 failed | Narrowed to the output cap of 4 Mbit/s. **That case is still marginal:** of 150 seeds it fails 10 at 4feb343, 13 now with its earlier workload, and 10 with the change. CI runs 3 |
| `catalog_routes_test.go` | A wait rose from 6 s to 34 s | Accepted: the catalog now waits 30 s, on purpose |
| `fairness_test.go` | The light client's limit rose from 20 ms to 300 ms | Accepted as a consequence of the new admission, but **it is a weaker promise.** The 20 ms now bound only the wait at the gateway |
| `TestHotTopicAndSaturatingSmallTopicBothProgress` | Runs for the time of 500 writes instead of 100 iterations | Accepted: at 4feb343 those iterations take exactly that time |
| `trunk` and `diversion` | Run with full invariant checks instead of the race detector | Accepted: they start no goroutine |
| Backfill rates, the scan queue, the memory holder, the interval of client moves, peer protocol 2 | Deleted | Accepted: so are their mechanisms. `TestRepeatedFaultOfOneHostMovesEachClientOnce` keeps the one promise that was left without a test |

The digests in `topic/previous_release_test.go` also pass in a checkout of 4feb343.

### Fuzzing

Each of 23 targets ran for 60 s on two workers. Nine are new, and five were extended. Besides the TOML panic, two failed through faults of their own. All pass now.

`FuzzPeerFrames` sends every peer frame type behind a valid handshake into a real engine of the simulator. It is slow, at 15,713 inputs, so a sweep also changed
each byte of each frame type. The only stop was the intended one, when a leader contradicts a committed entry.

### Checks of the whole tree

| Check | Result |
|---|---|
| Size | No Go file above 600 lines |
| New runs of 6 or more equal lines | 85 pairs. Two are the setup of tests, and the rest imports and declarations |
| Types | `wire.RecordVersion` and MQTT's `sessionCursor` are no longer a `wire.Position`. `Result.Position` still carries both a version and a purge's counts on the wire, behind accessors |
| Assertions | `trunk` checks its state changes, the removal of paths and its bytes in flight |
| One meaning per word | "Retained" is only MQTT's kind of message, and the others are "stored". "Suspected" is only for hosts and connections; a group has "retries". A "window" is a limit, not a period. "Group" and "member" keep two uses, which the [glossary](../docs/architecture.md#glossary) defines |
| Vocabulary | Renames such as `harmless`, `proven`, `heard` and `home`, and verbs on about 30 getters. Names in gob and JSON stay |
| Switches that are off | `--broker-cores`, `--spin` and `--io-model` name their gain and their journal entry |
| Code for releases before 4feb343 | None can go. A `RecordListRetained` without a sender must apply as in 4feb343, and a session can still have format 3 |

## Fifth review: the changes since 37a9552

The reviewer wrote none of this code, and read nearly all of the product's diff, but not that of `bench/` or of the existing tests.

**One fault could lose messages.** A supervisor that asked for a safe stop itself used a random node ID, and a reservation held only while its requester was live. If the
host's brokers had resumed after their stall, a second host was admitted at the same time. A reservation now also holds while any broker that it names is live
(`TestStopReservedWithoutAnAgentExcludesOtherStops`).

The other risky changes had no fault. The first two rows rest on new tests, and the others only on reading.

| Change | Question | Result |
|---|---|---|
| Vote floor | Was not in the model | [Added](replication.md#the-model): no violation in 42.8 million states. Without the rule for votes an entry is lost, and without the copies on the target nobody can win after one crash. The model has no f = 2 |
| Exact gaps, receipts | Can a notice be missing or false? | `TestGapNoticesMatchRandomRemovals` compares scans with reads of single topics under purges, rules, expiry, snapshots and partial backfills. Neither occurs in 10,000 histories. Ignoring a receipt's digest fails 195 of 200, and ignoring forgotten topics 175. It omits the gateway, and searches of more than 65,536 topics |
| Upgrade | Can a new command reach an old shard? | No: `shard.propose` appends the version first. Short frames and `Scan.GroupID` follow the session's version, and 4feb343 ignores the longer Pong |
| Subscribes behind the hello | Are they read before the token is verified? | No, nor in 4feb343: reads pause, and a connection that is not active accepts only a hello |
| One probe per link | Can a probe go unanswered while the session lasts? | No: a missing, fenced or empty member answers too |

Also fixed: protocol.md lacked the Pong's write interval and the longer topics of dead letters, and two comments of the scheduler were swapped.

Nine fuzz targets ran for 30 s each without a failure. `FuzzCursor` and `FuzzSessionRecord` are new, and the shard's two now start from filters and evictions.
Pass `-fuzzminimizetime 1x`: without it, three targets tried only 6 or 7 inputs.

Left as they are:

- **A group that started at the end can receive older messages.** Its eviction keeps no cursor for a shard on which it has acknowledged nothing, so after the notice it
  continues with the oldest stored message there. Keeping those cursors would let unused groups fill the brokers again.
- `flow.Window` sizes five windows, but admission (`ingress.flowMeter`) and the SDK (`attemptWindow`, `backlogMeter`) measure their best rates themselves. Admission and the backfill each have a probe on the wall clock.
- Two mechanisms tell whether a match has expired: the pins of MQTT sessions, and the filters of consumers' records.
- "Receipt" has two meanings in `mqtt`: a QoS 2 publish that awaits its PUBREL, and a gap receipt.
