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
`internal/producer`; both protocols share ingress and egress. No structural change was called for.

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
