# A send window for each connection

## The problem

A connection's deliveries were limited by bytes alone: 256 KiB to 1 MiB in the send queue, and 256 KiB more in the kernel.
At 64 kbit/s that is over a minute, and all that came later waited for it: offers past their expiry, PINGRESPs, and the
results of publishes and reads.

## Options

| Option | Verdict |
|---|---|
| Smaller fixed limits | A size for 64 kbit/s stops a fast link with a long round trip. Not built |
| Acknowledgments of the protocol, as latest-only delivery has | They see through a proxy, but QoS 0, HTTP and the released SDK send none. Not built |
| Limit the bytes that TCP has not acknowledged to those of the last second | Built first. It keeps a router's buffer empty too, but starves a path with a round trip of 0.9 s |
| The same with a period of two round trips, from a probe | Built second. It lost up to nine tenths of the throughput (below) |
| **Limit the deliveries that TCP has not sent to the bytes of the last second** | Chosen. One check in `Client.CanDeliver` serves all protocols |

The window starts at 16 KiB and doubles each time that TCP has sent it. It halves per second while it is full and too large, and slowly
while it is unused. TCP's transmissions cause no event, so a full window is polled with a growing delay.

A native filter that refuses a message discards its scan results, up to 256 KiB for each few KiB that a slow link takes.
So its frames wait in the sink, as those of an MQTT wildcard already did.

Answers do not count. The stream has no record of which bytes are deliveries, so one mark pairs a stream offset with the
deliveries before it.

## Throughput on difficult paths

A limit on the bytes in flight is a second congestion control, and knows less than TCP: a longer round trip, a retransmission
and a slower link all look alike. The table has the kB that `mosquitto_sub` got in the first 30 s of a backlog, over kernel TCP
and an emulated link of 300 or 500 kB/s. Each figure is one run on a busy machine, with CUBIC unless it names BBR.

| Path | 9bf675b9, no window | Unacknowledged bytes, with the probe | Unsent deliveries |
|---|---|---|---|
| Round trip of 0.1 s | 14,189 | 13,841 | 14,252 |
| 1.2 s | 11,487 | 5,442 | 10,519 |
| 3 s | 5,352 | 553 | 4,921 |
| 0.05 s, then 2 s | 6,693 | 3,149 | 6,653 |
| 0.5 s with a jitter of 1 s | 6,175 | 2,036 | 6,162 |
| 0.6 s with 2% loss | 855 | 753 | 898 |
| The same with BBR | 11,498 | 2,428 | 11,123 |
| 16 and 500 kB/s in turns | 1,100 | 836 | 1,048 |

## Measurements of the first version

Real processes on three shared cores.

| Case | Before | After |
|---|---|---|
| An offer behind 1,000 messages at 64 kbit/s | 25 to 27 s | 1.3 to 1.4 s |
| `GetRetained` beside a catch-up at 20 Mbit/s | 20 to 26 s | 0.4 s, as a publish |
| A publish beside a catch-up at 256 kbit/s, through a proxy | Timeout after 30 s | 13.7 s |

On loopback, with one broker and one gateway, in three alternating runs:

| Case | Before | After |
|---|---|---|
| 4M deliveries to 200 connections, median of 15 | 906 ms | 881 ms |
| One message to 200 connections, median | 2.4 to 2.5 ms | 2.4 to 2.6 ms |
| A new connection reads 50 MB of a topic | 68 to 81 ms | 85 to 90 ms; other series had 79 to 89 ms against 73 to 100 ms |
| The same with a filter | 157 to 194 ms | 164 to 176 ms |
| A new connection reads 500 kB | 1.2 to 1.8 ms | 1.8 to 2.8 ms |

## Wrong guesses

- The first version took 50 ms for a filter's 500 kB. On loopback the whole window is one segment, whose acknowledgment
  TCP delays. It permitted another quarter at once, which a window of unsent bytes does not need.
- Comparing the offsets at each delivery seemed free, and slowed the fan-out by about 12%. Deliveries now use a credit of
  4 KiB between checks.
- One first window for all clients seemed enough. A service with 1 MB/s that reconnected over a path with 360 ms of added delay
  then paused for 7.4 s instead of 3.0 s (`TestServiceKeepsUpAfterItsRoundTripJumps`). Faster growth above 512 KiB/s left 6.6 s.
  A first window of 512 KiB for services restored the 3.0 s, and delayed their answers on a slow link. It went with its cause.
- A fixed period of a second seemed to cost only rare paths their speed
  ([MQT7-1](bugs/bug-MQT7-1-long-round-trip-starves-a-subscriber.md)).
- Answers that ignore the window seemed harmless, but they filled it
  ([MQT7-3](bugs/bug-MQT7-3-reads-starve-subscriptions.md)).

## Limits

A proxy acknowledges whatever fits its buffer, which looks like a fast link. The queue is then that buffer and up to as much
again, which explains the 13.7 s.
It takes 15.3 s with the current window.

A loss-based TCP fills a router's buffer, and an offer waits behind that ([MOB-4c](bugs/bug-MOB-4c-tcp-fills-a-routers-buffer.md)).
