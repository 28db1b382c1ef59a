# Catching up under load

## Problem

[hard-traffic.md](hard-traffic.md) left five cases open. They ran with its method, on a machine with a load average of 60 to 250, so single times vary by a factor of two.
Old is 5da70150. Old and new ran alternately, unless a row has one run. No run had a wrong payload or order.

| Case | Old | New | Limit |
|---|---|---|---|
| `-scale 3 full-window`: share of the messages that the filter has when the publishers end | 21, 26, 25, 18 and 35%, with a gap in every run | 78 and 86%, and 89% halfway through a run that timed out; no gap | 100% |
| Its light client's longest delay | 0.15 to 0.36 s in five runs, and 1.8 s in one | 0.18, 0.33 and 0.73 s | |
| `-scale 4 -kill publish -kill-delay 1s wide-filters`: 333 filters move | 30, 22 and 20 s | 8.4, 7.7 and 8.0 s | 4.0 s without the kill |
| Its light client | 142, 174 and 97 ms | 250, 213 and 224 ms | 105 ms without the kill |
| The same with 1,333 | Over 56 s, in the earlier test | 26 and 29 s; light client 0.6 and 1.0 s | 5.5 s without the kill |
| `-scale 16 large-reads`: the light client beside 2,000 `GetRetained` of 1 MiB | 0.3 to 2.3 s in seven runs | 15 to 72 ms in seven | |
| Those reads; a host's peak memory | 4.8 to 6.8 s; 380 to 739 MiB | 4.5 to 7.2 s, and once 11.7 s; 92 to 112 MiB | Clients: 4.0 to 10.2 s |
| The light client in the next phase, whose code is unchanged | 39 to 819 ms, median 137 | 67 to 604 ms, median 481. Not traced; the hosts now grow by 100 MiB in this phase | |
| `-scale 4 sparse-hot-key`: 30 filters, 400,000 topics with four messages each | 7.0, 9.5 and 8.8 s | 3.4, 3.0 and 4.5 s | 0.6 s for 12 million names at 50 ns |
| `-scale 4 slow-filters`, as a control, one run | 99% | 99% | |

## One wide filter that is behind

The hosts spent under a tenth of their time on scans. The filter waited for its window, for three reasons. The changes were measured only together.

- **The window followed the shortest round trip.** It now holds three times what the feed receives in an actual one, up to 8 MiB. A full sink resets it, since it discards the results in flight.
- **A scan was charged for the whole backlog,** although a pass's cutoff ends it after a sixteenth. The estimate now follows the results.
- **A pass lasted for eight of the links' round trips,** not of the scans'.

**What it costs live messages.** The actual round trip includes the window's own queue, so it counts only up to a cap. The table has a second reader's longest lag in the simulator, with one seed.

| Gateway's link and feed, in Mbit/s | Old | Only the new estimate | Cap of 100 ms | Cap of 40 ms (chosen) |
|---|---|---|---|---|
| 100 and 26 | 62 ms | 90 ms | 90 ms | 90 ms |
| 100 and 51 | 103 ms | 151 ms | **3,506 ms** | 157 ms |
| 100 and 64 | 129 ms | 177 ms | **2,528 ms** | 219 ms |
| 300 and 154 | 33 ms | 34 ms | **1,568 ms** | 142 ms |
| 300 and 218 | 77 ms | | | 195 ms |
| 1,000 and 512 | 6 ms | | | 18 ms |
| 50 and 32 | 1,142 ms | | | 880 ms |

The cap of 100 ms gave 85, 98 and 80% in `full-window`, and was expected to queue for 300 ms at most. Why a queue of about 200 ms turns into seconds, also in the old code, was not traced.

## Many filters that move

The first guess was the brokers' scans. In the profile, a gateway's socket writes took several times as long as its catch-up job: subscriptions alternated after each scan, so each empty result was one write to a client.
A scan that matched nothing was also charged 64 KiB, so a broker had four in flight. Skipped bytes then counted at a sixteenth ([now 1/64](bugs/bug-LIM-8-returning-host-collapses-busy-survivors.md)), and a subscription's turn starts up to 128 scans.

Without a limit on all turns, 1,333 filters queued so many scans that a route change took 0.8 s to search them, and any other subscription would have waited behind them. Above 16,384, a turn has one scan again.

A shared scan was not built. It would save the brokers' reads, which were 13% of a host's time, and not the frame per filter and shard. The gateway's live feed cannot serve them, since each filter has its own.

## Reads of one large retained message

A gateway has one read per topic in flight. Those that arrive meanwhile share the next, since the running one may precede a publish that they must see. A job answers them, and their send queues share one copy.
The price is up to one more round trip for a read that meets another. Reads of many different large messages still have a copy each, and were not measured.

## A sparse filter on a large shard

Each scan advances a walk over the shard's topics by 4,096, and reads the stream until the walk is complete. So the cost follows the topics instead of the messages. In the unit test, with 20 messages per topic, 41 results became at most 4.

## Many failing topics

The earlier explanation, that they look like an outage, was wrong: the test had ended too early. A member makes at most 100 serial retries per second, in turns, so each topic's attempts are far apart.
With 5,000 topics the first dead letter came within 15 s and the last after 68 s. With 20,000 the first came within 25 s, and 14,286 within 329 s, when the run was ended. None was a valid message.
The rules of the manual hold, and it now states the rate. A higher rate would also hit a dependency that is down.

## Retained reads on a distant network

The gateway's shared window for retained reads did not allow for those in transit. The test machine's kernel has no `netem`, so this ran in the simulator, with SDK clients, whose confirmation is the one that a SUBACK waits for.
It had 100 wide filters on one gateway, 256 shards, a round trip of 30 ms and three seeds.

| Version | Last confirmation | Last end of the retained messages |
|---|---|---|
| A window per subscription | 290 ms | 290 to 300 ms |
| One window of 1 MiB | 540 ms | 1,510 to 1,540 ms |
| That times the hosts' distance in units of 2 ms, up to 16 (chosen) | 220 to 300 ms | 250 to 320 ms |

The distance is the shortest round trip ever, since a recent one would grow with the reads' own queue. So a delay that begins after a gateway has started still gives the second row.

## What stands in the way

- **A filter that is behind gets each message twice,** and discards the live copy: [CAT-1](bugs/bug-CAT-1-catch-up-competes-with-its-feed.md).
- **A moved filter without a selective prefix needs a request, a result and a progress frame for each shard.** The kill adds 4 s with 333 filters and 20 to 24 s with 1,333, so the time still grows slightly faster than the job.
  The clients' core was busy for 15 s of that run. A scan of many shards in one frame needs a change of the peer protocol.
