# History, Server-Sent Events, and request and reply

**Problem.** In a ride-hailing backend built on d4d5e483, no call read a topic to its end: Go needed two subscriptions and 30 lines, and `sub --earliest` never exited.
A page needed an MQTT library and 213 lines to follow one topic, and a request with its reply took 34 lines.

**Decision.** A history is one log entry, which returns the head, and then an ordinary subscription that ends there (`sdk/subscription/history.go`).
The SDK and the HTTP server share that state machine, and HTTP's two streams share one sink (`httppublish/stream.go`). None of the rejected options was built, so they have no numbers.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How the messages are read | A subscription | Pages without a feed: a second copy of the rules for replicas, archives, purges and losses |
| Where the head comes from | A new record operation, whose answer the replica completes after apply | The feed, which lags (HIST-3); `RecordGetRetained`, which creates a topic for each miss |
| How `since` is found | A binary search on the replica for 2 s earlier, and the reader skips the rest | The search alone: timestamps come from several gateways and are not sorted. The reader alone: one second of a large topic would cost all of it |
| An unknown topic after a loss | It is subscribed to, and so created, since only archives can have it | An empty answer, which would hide the survivors' messages |
| MQTT's `after=earliest` | A subscription that ends at its confirmation finds the position for the SUBACK | The start of the head's epoch: an expired message would be a gap, which ends a session without positions |
| The type of a gap event | The default, as for messages | `event: gap`, which a page with only `onmessage` would never see |
| A transient failure for `EventSource` | 200 with an `error` line, and a close | 503, at which a browser stops permanently |
| `Reply` in a handler | It only queues the reply | Waiting, as elsewhere: the handler blocks the reader that would get the acknowledgment |

**Found on the way.** A close writes only what the kernel accepts at once, so `GET /retained` with `Connection: close` could cut off a large payload. A read now waits for its send queue.

**Checks.** Chromium follows a topic through the HAProxy configuration in `deploy/` while its gateway is killed twice, the first time before any message.
A history is read after each of 560 acknowledgments while a broker and two gateways are killed, and across a shutdown and a loss beyond f.

**Almost missed.** A subscription from the oldest stored message reports no gap. So a shard's total loss between the log entry and the subscription gave an empty history. `History.Confirm` now compares the epochs.

**Speed.** The gateway had one CPU, and the client shared another with the only broker, on a busy AMD EPYC VM, without TLS or PGO. Times are seconds, in three runs.

| History | `curl` | `hivelane history --json` | Peak memory of the command |
|---|---|---|---|
| 10 messages of 100 B | 0.001 to 0.005 | 0.01 | 19 MB |
| 10,000 | 0.011 to 0.012 | 0.03 | 26 MB |
| 100,000 | 0.06 to 0.09 | 0.13 to 0.15 | 34 MB |
| 1,000,000 | 0.74 to 0.76 | 1.15 to 1.22 | 33 MB |
| 300 of 1 MiB | 0.50 to 0.53 | 0.78 to 0.82 | 38 MB |
| The first 10 of 1,000,000 | 0.001 | 0.01 | 19 MB |

A `since` after all of 1,000,000 messages took 1 ms. The gateway's peak memory rose from 40 to 103 MB over all reads. `sub --earliest --json` took 0.95 to 1.01 s for the million.
In one run each, 64 connections made 47,000 histories/s of 10 messages, 72,000/s of an unknown topic, and 67,000 `GET /retained` misses/s. `pub --from-json` published the million in 4.1 s.

| Server-Sent Events | Result |
|---|---|
| A backlog of 1,000,000 messages of 100 B | 0.70 to 0.89 s |
| 500 messages of 100 B to 1,000 streams, in one run | 1,060,000 events/s |
| 30 to 10,000 streams | 740,000 events/s; 1.7 KB of the gateway's peak memory per stream |
| 20 of 1 MB to 200 streams | 1.5 GB/s; the peak rose by 8 MB, since the streams share each event |

A client that read nothing was closed after 90 s, and one that read 16 KB/s was not. No test waits for that.
