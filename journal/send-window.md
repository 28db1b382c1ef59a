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
| Limit only the kernel's unsent bytes | TCP's own window would still fill the bottleneck's buffer. Not built |
| **Limit the bytes that TCP has not acknowledged to those of the last second** | Chosen. One check in `Client.CanDeliver` serves all protocols |

The window starts at 16 KiB and doubles per round trip. It halves per second while it is full and too large, and slowly
while it is unused. TCP's acknowledgments cause no event, so a full window is polled with a growing delay.

A native filter that refuses a message discards its scan results, up to 256 KiB for each few KiB that a slow link takes.
So its frames wait in the sink, as those of an MQTT wildcard already did.

## Measurements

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
  TCP delays. A window that fills on a fast link now permits another quarter at once.
- Comparing the offsets at each delivery seemed free, and slowed the fan-out by about 12%. Deliveries now use a credit of
  4 KiB between checks.
- One first window for all clients seemed enough. A service with 1 MB/s that reconnected over a path with 360 ms of added delay
  then paused for 7.4 s instead of 3.0 s (`TestServiceKeepsUpAfterItsRoundTripJumps`). Faster growth above 512 KiB/s left 6.6 s.
  A service (the SDK with its default keepalive) now starts at 512 KiB, which restores the 3.0 s. 256 KiB gave 3.9 s.
  So its first catch-up on a slow link can queue that much. The tables above were measured before this change.
- A fixed period of a second seemed to cost only rare paths their speed. From a round trip of 0.9 s on, a window yielded
  less than itself per period, and a feed of 50 kB/s fell behind for good. The period is now at least two round trips
  ([MQT7-1](bugs/bug-MQT7-1-long-round-trip-starves-a-subscriber.md)).

## Limits

A proxy acknowledges whatever fits its buffer, which looks like a fast link. The queue is then that buffer and up to as much
again, which explains the 13.7 s.
