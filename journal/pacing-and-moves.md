# When a gateway paces its phones, and which clients a degraded one moves

Both reactions have a high price. [Pacing](overload.md#overload-phones-packets) holds messages for 750 ms or more, and a move costs a handshake and a resume on another gateway.
Both started at the first sign of a delay, and neither asked whether the loop had time to spare.

## Pacing

A phone learns of the interval's end only with its next result, so even an immediate end leaves one interval of delay. A short overload therefore must not start the pacing at all.

| Signal | Before | Now |
|---|---|---|
| Most round trips to brokers queue | One tick of 100 ms starts it | 0.3 s. It cannot wait much longer, since a phone dials a replacement after 1.1 s without an answer |
| Sockets wait for the loop | 0.5 s | 2 s, or 0.5 s while it paces already. That queue loses no packet, and makes each read and write larger by itself |
| A queue of 40 to 100 ms, and a risen demand | The interval grows to 4 s | The loop's does not count, and the network's raises the interval to 1 s at most. With 70 ms of jitter, a simulated gateway had returned to its longest interval three times in 15 s |
| The node is starved | One tick, and the verdict outlasts the last pause by up to a second | A queue of the loop, only while the pauses continue |
| No queue, and the usual demand | The interval shrinks by 1/12 per tick | It ends at once if only the loop had queued and is at most 80% busy |
| No queue, and a risen demand | By 1/64 per tick: 12 s from 4 s to 0.6 s | By 1/12 in the same case, as after the reconnects from a lost zone |

The network keeps the slow decay, since a gateway cannot measure its spare capacity. The usual demand stands still while a queue is too young to start the pacing. Otherwise it would absorb a surge in those 2 s.

On real processes, `real-phones.toml` ran at scale 0.012 on three cores, and one node lost two thirds of its core for 1.3 s. The builds alternated, and the later one also has other changes.

| The trips' p99 in the second that starts 0.7 s later | Before | Now |
|---|---|---|
| After the overload | 447, 717, 738 ms | 2, 4, 4 ms |
| Without it | 2, 2, 6 ms | 3, 8, 24 ms |

The machine's host withheld CPU time in four of the six rounds, above all in the new build's last two, which also ran beside another test. A lasting overload ran only in the simulator.

## Full gateways

A loop that is full of its own work has long iterations, which count as pauses, and slow round trips. Beside idle brokers, or beside a host that has just returned, every such gateway was degraded and sent its services to the others ([LIM-8](bugs/bug-LIM-8-returning-host-collapses-busy-survivors.md)).

| Option | Verdict |
|---|---|
| A loop that is busy with its own work is never slow | Not built. A host with a six times slower CPU is just as busy, and its services must leave within 2 s (`TestOneHostIsSlowWhenTheLoadStarts`) |
| Compare its load with the brokers' | Not built. That says nothing about other gateways, unless they are the same nodes |
| Heartbeats say whose loop is full, and the brokers tell each gateway about the others | Three gateways that became full at once still asked 27 to 33 of 33 services to move. Each one's own verdict came 0.3 s before the reports |
| **The same, and a gateway that has just become full waits for those reports** | None moved in 12 seeds, against 33 to 56 without either |

The wait is two heartbeat periods and two ticks: 0.2 to 1.2 s. A fixed 0.8 s added about 0.4 s to the pause beside a slow host with all roles, which reached 2.15 s at seed 1.
Spreading a full gateway's services over 1 s, and keeping the rest once its loop has spare time, would avoid overloading a single other gateway. It shortened the pause after a host's return in two of 20 seeds, from 2.5 and 4.8 s to 1.2 and 1.6 s.
But the slow host's tests then paused for 2.1 to 2.6 s in four of 20 runs, and otherwise in none, so it is left out. A gateway that is the only full one still moves all its services at once.

The flags need peer protocol 7, and add two bytes to a heartbeat while one is set. A gateway that lacks CPU time is full too, but not of its own work, so it is degraded as before.

## Moving one service

After a host's return, a survivor with three of four workers stayed at 100% while the returned host was at 30%. Either nothing moved, or the survivor became degraded and sent all three workers to one other gateway.
Now heartbeats also say whose loop is underused, and an overloaded gateway moves one service, waits, and moves another only if it is still overloaded.

| Question | Choice | Evidence |
|---|---|---|
| What is an overload? | For 2 s, a full loop with waits or iterations of 10 ms, whose clients are also delayed: throttled, queued for 100 ms, waiting for scans, or lagging by 1 s | The busy share alone is no sign: a gateway at 97% had a median latency of 3 ms. The round trips to brokers showed no queue on a simulated gateway that was 10 s behind. Long iterations alone moved two workers from a gateway that delivered within 0.3 s, and those moves paused them for 6 and 13 s |
| What is underused? | Under 75% busy for 1 s | With 50%, the returned host never took a second worker, since it was 59 to 67% busy with one |
| Which service? | The one with the most messages since the overload began, if it has between 1/16 and half of all, and has been connected for 20 s. None moves while a newer one has twice as many | One that fills a gateway by itself would fill the next too. A count over 1 s chose badly in 2 of 6 seeds, since an overloaded gateway serves its clients in bursts. Without the 20 s, the receiver passed workers on while it read their backlog |
| Where to? | A full gateway rejects each service once while others are underused | GoAway names no address, and a released SDK takes its servers in turn. A client with one address is admitted at its second attempt |
| How often? | After 10 s, and then twice as long each time, up to 10 minutes | With 4 s, a second worker moved in all of 6 seeds, mostly when the first gateway had nearly caught up |
| And the move of all services? | It waits for 4 s after the others have ceased to be full, and for 14 s after a single move | The report that ends "the others are full" also permits the verdict, which would then come first |

In the simulator, one of three gateways is lost for 8 s, and another gets its worker. The table has the time from the return until deliveries take under 2 s again, in those of 24 seeds that overloaded the gateway.

| That gateway's load, before and after one move | Within 12 s | Within 34 s | Later, or not in 45 s |
|---|---|---|---|
| 118% and 65%, as in the test | 17 | 6 | 0 |
| 118% and 82% | 11 | 6 | 5 |

Without the moves, none of six seeds recovered at 120%. Both rows precede the next section, which solves the second.

In the first row, 5 of 24 seeds still need over 20 s. In the two that were traced, the first move took a light subscriber, since the workers were under 20 s old and a backlog had lowered their counts.
Keeping the counts after a tick that moves nothing left 2 of 24. It has no test of its own yet, and is left out.

## A gateway that blames the brokers

At 82% after the move, 7 of 24 seeds had deliveries of 8 to 31 s at 20 to 25 s after the return. Counters for each second showed failed heartbeats and new scans that no join explained, and the log their cause.
The gateway's own unread input made its round trips slow, most of all to the brokers that carried its feeds. It quarantined those, and its feeds moved. The old source's queue still arrived, while the new one's messages were discarded and scanned for.

| Option | Verdict |
|---|---|
| Apply a scan's result before the live messages that follow it | A wrong guess: 2 of 21 seeds still took 38 s or more |
| Any node that is over 80% busy gives each host 2 s more | All 32 seeds recovered. But at an ordinary high load, no node would find a slow host in time |
| **A gateway without a broker does so while its own work takes 95% of its time, and not for a silence** | The same 32 seeds recovered with one or two moves (`TestOverloadedGatewayReadsItsBacklogAfterAMove`) |

Such a gateway still follows the agreement of the other nodes. Only a link that is slow for it alone is now tolerated for up to 2 s more.

The move of all services stays for a gateway that becomes slow while the others have spare time. In its first 2 s, it cannot tell a slow CPU from too many clients.

## Which phones a degraded gateway keeps

| Its state | Its phones |
|---|---|
| An outlier whose round trips queue for 1 s, or whose sessions have timed out. Neither its demand has risen, nor is it or the others full | Move at once, as after a crash |
| Preempted | Stay |
| It has a queue, in the first 4 s | Stay, since pacing may make it healthy |
| An outlier after a demand that was risen for 12 ticks in a row | Stay. One tick sufficed before, and a throttled loop reads in bursts |
| Starved after such a demand | Stay only while the other gateways are full too |
| Any other | Move within 10 s, or four times as slowly while the others are full |

The longest delivery with 1,000 phones on a gateway whose output to its peers is delayed, in six simulated seeds:

| Delay | 0.3 s | 0.5 s | 0.7 s | 0.9 s | 1.1 s | 1.4 s |
|---|---|---|---|---|---|---|
| All move once the round trips queue for 0.8 s | 1.2 to 1.6 s | 1.4 to 1.5 s | 1.6 to 1.8 s | 1.9 to 2.0 s | 2.3 s | 2.3 s |
| **At 1 s, or once the sessions have timed out** | The same | The same | The same | The same | 1.3 s | 1.3 s |

A gateway's estimate of a new delay lags by up to two heartbeat periods. So the brokers ended its sessions before the estimate had passed 0.5 s, and the measurement began again.
