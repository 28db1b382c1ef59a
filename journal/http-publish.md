# Publishing over HTTP

## Problem

A bridge in front of the cluster publishes under its own identity, so the callers' permissions, limits and bans are lost.

## Where requests are served

| Option | Verdict |
|---|---|
| Hand the socket to an `http.Server` | Not built: the connection would leave the gateway's memory accounts, connection limit and overload queue, and TLS and PROXY would need a second path. |
| **A handler on the event loop** | Chosen. It finds the end of a request in the driver's buffer, and `net/http` parses it. Each connection is a gateway client. |

The prefix `GET /mqtt` tells a WebSocket upgrade from the rest. A proxy mixes subjects on one connection, so a new token restarts the client's handshake.

An idempotency key is hashed into a producer ID, so the shard's deduplication serves it, on any gateway and with no new format. It costs a producer record for 3 minutes.
Hashing the body too would publish a retry again if the caller regenerates a timestamp in it.

The WebSocket listener admits pages from loopback, but a POST is refused for any origin that is not listed: a plain form can send one.

## Who checks a header

`http.ReadRequest` lacks the server's checks: `Content-Length : N` published an empty message, and ran the body as a second request.

| Option | Verdict |
|---|---|
| **`http.ReadRequest` and the missing checks** | Chosen second. It was first rejected, since the checks would fall behind the standard library's. `FuzzHeaderAgainstServer` now compares them with a real server's. |
| An `http.Server` that owns the connection | Not built. It keeps a goroutine and buffers per idle connection, and a partial header, outside the memory account. It also accepts `Transfer-Encoding` with `Content-Length` or in HTTP/1.0, and deletes the field before a handler can see it. |
| An `http.Server` that reads each complete header from memory | Chosen first, and [replaced](#the-cost-of-a-request). A header took 10 to 15 µs on one core of a shared machine (`BenchmarkParseHeader`). Those two cases and bare LF needed checks of our own anyway. |

## A key with another body

The bodies were not compared, so the second message of a key got 200 and was never published.

| Option | Verdict |
|---|---|
| Hash the body into the producer ID | Publishes both, so a retry with a new timestamp is a duplicate. |
| A keyed record with the hash | A second commit per request, and keys would compete with sessions for a shard's 50,000 records. |
| Read the stored message and compare | Fails once a short retention rule has removed it, and needs the egress role. |
| **The hash as the producer's counter** | Chosen: no further memory, commit or snapshot field. It changes a result of apply, so it needs version 4. A record with the earlier counter 1 matches any hash. |

## A request that waited in a paused gateway

A key lasts about 3 minutes. After a pause of 205 s, the original of a request that had long been repeated elsewhere was published again, over a newer
retained message. HTTP carries no send time. `TCP_INFO` has only the age of the newest byte, and only on Linux. So after a pause of 20 s the gateway
refuses every connection that may have had unread bytes, including those of the accept queue. That costs 10 s of 503s from a gateway that was just absent for longer.

## Results

curl against `hivelane dev` with 3 brokers and a gateway, on a shared machine with a load average of 35. One run each.

| | Plain | TLS and a token |
|---|---|---|
| 200 B, median of 200 on one connection | 1.2 ms | 1.0 ms |
| 1 MiB, the same | 5.6 ms | 9.3 ms |
| 20,000 of 200 B on 64 connections, with curl's core saturated | 1.4 s | 2.0 s |

The server's checks have a price. This is the gateway's CPU time per request, for 30,000 requests of 200 B from curl on 64 connections, in three alternating runs.
The difference includes the other changes above. It is larger with several processors, probably because each goroutine wakes a thread.

| Gateway | `http.ReadRequest` | `http.Server` |
|---|---|---|
| `GOMAXPROCS=1` | 42 to 44 µs | 60 to 62 µs |
| Unrestricted, on 32 cores | 45 to 49 µs | 94 to 101 µs |

## The cost of a request

A gateway core served 18,000 to 25,000 publishes/s, half of what MQTT makes with one publish in flight per connection. The profile had the server, its goroutine and its panic first.

`wrk -t1 -c256` sent 100 B to 5,000 topics for 5 s, without TLS or PGO. The gateway had one CPU, and wrk shared another with the only broker. The builds alternated three times, at a load average of 50 to 85.

| Each step adds | Publishes/s | User time, µs | System time, µs | p99, ms |
|---|---|---|---|---|
| An `http.Server` per request | 27,400; 27,400; 21,300 | 25.8; 26.0; 31.4 | 10.4; 9.9; 14.8 | 30; 34; 46 |
| `http.ReadRequest` with a pooled buffer, and a scan in place of a regular expression | 40,800; 34,200; 39,000 | 14.4; 17.5; 16.4 | 9.3; 11.0; 8.9 | 20; 21; 18 |
| A response that is appended, without `http.Response` or reflection | 47,200; 56,000; 56,800 | 11.5; 10.0; 9.3 | 9.2; 7.5; 7.9 | 14; 10; 10 |
| One timer per connection, and a search for line ends by `IndexByte` | 50,900; 58,200; 54,500 | 9.8; 8.5; 10.1 | 9.3; 8.2; 7.7 | 12; 12; 14 |

The last step is within the noise. One read and one write per request take 8 to 9 µs, so the limit is about 115,000/s.
fasthttp's parser was not built: `http.ReadRequest` is 12% of the remaining profile, and a second parser's framing rules would have to be checked again.

## An upgrade on a reused connection

A WebSocket upgrade after a publish was first closed without a response, on the guess that a proxy repeats it on a new connection. A model tester showed that nginx repeats it on the next gateway's pooled
connection instead, and then excludes them all: 152 of 160 publishes got 502. Any status in place of the close would have kept the gateways in the pool, but failed the page.
So the connection now moves from the HTTP handler to the MQTT one (`eventloop.UpgradeToWebSocket`), and 0 of 20 publishes fail.

The response is written before the new handler starts. That handler dates the CONNECT from the socket's last write, and would otherwise refuse it as late on a connection that had been idle for 12 s.
