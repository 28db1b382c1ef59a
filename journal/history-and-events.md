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
| The type of a gap event | The default, as for messages | `event: gap`, which a page with only `onmessage` would never see |
| A transient failure for `EventSource` | 200 with an `error` line, and a close | 503, at which a browser stops permanently |
| `Reply` in a handler | It only queues the reply | Waiting, as elsewhere: the handler blocks the reader that would get the acknowledgment |

**Found on the way.** A close writes only what the kernel accepts at once, so `GET /retained` with `Connection: close` could cut off a large payload. A read now waits for its send queue.

**Checks.** Chromium follows a topic through the HAProxy configuration in `deploy/` while its gateway is killed twice, the first time before any message.
A history is read after each of 560 acknowledgments while a broker and two gateways are killed, and across a shutdown and a loss beyond f.
