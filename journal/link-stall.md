# The 1 s link stall, and a false queueing delay

## The stall: not reproduced, cause not found

Seven times in the release check of bc64e2f, a gateway received nothing from a healthy broker until their link timed out
([verification.md](verification.md)). Four were on one host, in 1,365 faults. Every one had a relay in its path: the test proxy or a VM's tunnel.

Both ends of a link now log its byte counts, the kernel's queues, `TCP_INFO` and the driver's flags when it ends, and the proxy logs its
two sockets to `proxy.log`. The counts are derived from the kernel's, so the message path pays nothing.

The hunt ran bc64e2f with that logging, so that no later change could hide the cause. It also logged each link that was silent for 250 ms
beyond its heartbeat interval. `hivelane verify` had its default load, with faults and gaps half as long, on 6 cores of a busy machine.
A silence counts as unexplained unless one of its ends was the target of a fault at that time or in the 400 ms before.

| Peer traffic | Congestion control | Minutes | Faults | Kills among them | Link timeouts | Unexplained silences |
|---|---|---|---|---|---|---|
| Through the proxy | BBR | 10 | 278 | 51 | 1,377 | 0 |
| Direct | BBR | 8 | 155 | 104 | 283 | 0 |
| Through the proxy | Reno | 7 | 170 | 42 | 679 | 0 |
| Direct | Reno | 6 | 123 | 81 | 230 | 0 |

At the earlier rate, the 448 faults through the proxy would have had 1.3 stalls, and none with a probability of 27%. **So this does not show
that the stall is gone.** The proxy was also not the same: it now reads and writes on separate goroutines, which delays need.
CUBIC was not tested, because the kernel refused it as the network namespace's default.

| Lead | Result |
|---|---|
| Drops at a full receiver, with retransmission backoff | The kernel counted no drop, and every retransmission timeout was a SYN's. It pruned receive queues 40 to 1,034 times per run. |
| A zero window that stays closed after a pause | 625 to 1,222 zero windows per run. In a plain TCP test under BBR, with 272 connections, 3,609 bursts and receiver pauses, the longest silence was 110 ms. |
| A frame stranded in the pacer, the write queues or the poller | None found by reading, for the third time. |
| A waiting frame suppresses the heartbeats | Possible, but no queue held a frame for long. Heartbeats no longer depend on other traffic, and a test holds frames back. |

## A longer run

Two runs of `hivelane verify --duration 45m --faults kill,pause,partition,drop-inbound,drop-outbound` (seeds 701 and 702) used 2f6ce55, through the proxy.
They had 1,444 faults, 288 of them kills, and 11,212 link timeouts. Three timeouts had no fault at either end. All three were with one broker, which logged
358 ms without a CPU at that time. **No gateway's link stalled.** At the earlier rate there would have been 4.2 stalls, and none with a probability of 1.5%.
So the stall is gone or far rarer. Its cause is still not known, and these runs had no trunks.

Nothing was lost. Seed 702 had one pause of 2,043 ms between two faults, at a load average of 200, while two brokers logged 263 and 457 ms without a CPU.

## The false queueing delay

A pause between the loop's clock reading and a socket read made heartbeats seem to arrive before they were sent. The link kept that offset
as its minimum, which rises by only 0.5 ms/s, and reported up to 200 ms of queueing for many minutes. The age bound of frames was too low in the same way.

| Option | Verdict |
|---|---|
| Read the clock after each read of a link | Chosen: it removes the cause. |
| The minimum of a sliding window | Rejected by argument: a standing queue would become the baseline. |
| An offset lowers the minimum only if the next read confirms it | Chosen: no single read can poison it. |
| The echoed clock bounds the delay | Chosen, for a clock that stands still. It leaves an error of up to the time for which the peer held the echo. |

After 100 pauses of 700 ms, a gateway reported no queueing delay. Before, about one pause in 60 left one.

## Slow brokers in `hivelane verify`

The new faults follow each other within seconds, which the simulator's scenarios did not. The machine's load average was 55 to 80 on 32 cores.

| Code | Run (`--seed`) | Longest pause | Finding |
|---|---|---|---|
| f36634e | Only slow faults, 150 s (983417941) | **2,210 ms** | A broker that had been slow remembered its own round trips, and supported the next challenge late. The simulator reproduced it. |
| e67163c, which fixes that | The same | **2,004 ms** | The same broker was still 1.5 s late. It led no shard, and the proxy's cap lets light connections pass, which probably hid the queue from it. |
| A voter's suspicion is enough once the leader is 4 s old; not kept | The same | **6,854 ms** | That fault fell to 1,495 ms, but later ones failed, and so did a seed of `TestElectionWithALargeLogOnSlowLinksEnds`. |
| e67163c | All faults, 200 s (3835909021) | **6,830 ms** | Four faults failed. Some nodes no longer quarantined any host. |
| Without the flag that stops quarantines under load | The same | **5,348 ms** | Two faults failed, both inbound caps of 2 Mbit/s. Not traced to a cause. |

No run had a gap notice. The verdict lists only the first violations, which were all pauses.

A lead for the last row: in the second failure no node quarantined the capped broker, and in the first only two brokers and one gateway did.
The proxy shares a cap fairly between connections, so only the heaviest link queues. If that is a gateway's, the followers see a fast leader.
That was the cause; [slow-nodes.md](slow-nodes.md#a-cap-that-is-shared-fairly) has the fix.
