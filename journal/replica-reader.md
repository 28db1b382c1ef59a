# One replica reader, and gateways with bad links

## Problem

Egress and filterfeed each chose a source, sized a window and decided when to report a loss, by different rules. An independent check
found two pauses above 2 s at gateways: 2,079 and 2,108 ms for a filter under a partial partition of one broker, and 2,143 ms with
a gateway's input capped to 3 Mbit/s. All figures from real processes below are single runs on a shared machine.

## The partial partition

The simulator reproduced a long pause with random one-way cuts of one broker's links, and a trace of the feed's source showed the cause.
The leader is cut off from the gateway and from its first commit point. It bypasses that follower at once, but the gateway never gets
the new route. The follower has a working link to the gateway and no leader, and it keeps its feeds open for another second in case an
election ends. Meanwhile the other follower has offered itself as a proxy, which it does only while it has the leader. Only ingress used that.

| Option | Verdict |
|---|---|
| Close the feeds of a leaderless replica sooner | Not built: every election of more than that time would reopen all feeds of the shard. |
| Put the commit points in the proxy's offer | Not built: a follower does not know them. |
| While the leader is unlinked, rank the followers with an offer as the commit points (chosen) | No new frame. A withdrawn offer is now a route change even if that follower was not the proxy. |

| Longest time from a publish to its delivery on a filter | Before | After |
|---|---|---|
| Simulator, 60 random partitions, in steps of 50 ms | 1,750 ms; 20 runs above 1,200 ms | 1,200 ms |

| Longest pause on real processes | Before | After |
|---|---|---|
| Four fixed one-way cuts, six times | 1,845 ms (2,079 ms in the check) | 1,358 ms |
| Random cuts for 90 s | 2,108 ms in the check | 1,121 ms |

The "after" builds also have the detection of slow hosts, which was not measured apart here. What remains is the gateway's link
timeout and its search for a proxy.

## The rules that were merged

| Rule | Egress had | Filterfeed had | Now |
|---|---|---|---|
| After a refusal | The refusing broker is last until the route changes or 1 s passes | An index into the commit points, reset by the next success, so any later reconciliation returned to the refusing broker | Egress's |
| An unreachable replica prevents a loss report for 1 minute from | Its disconnection | The first failed round | Egress's. A route change during a round also makes it inconclusive |
| The window grows with | The shortest round trip | The congestion margin | The larger of the two. Neither tier's catch-up rate was measured again |
| A request to a silent replica ends | With a route change or the link | The same | Also when the host is suspected, 100 to 800 ms after the fault by calculation |

A timeout per request was rejected by argument. An abandoned result is discarded, so on a uniformly slow network no request would ever
complete. Suspicion compares hosts, and a round waits for a replica that was already suspected when it was asked.

## The capped gateway

The 2,143 ms did not repeat: the next run paused for 24,830 ms. The subscribers' traffic exceeded the cap, so no choice of source
could help. Queues grew on all links, TCP starved one link after another, and too few timed out together for the gateway to count as isolated.

A gateway whose round trip to most brokers exceeds 600 ms now moves its clients. It cannot tell its own bottleneck from an overload of
the whole cluster, where a reconnect storm would do harm. So only the services move at once, the others over 10 s and only while
the lag lasts, and the interval between two such moves doubles up to a minute.

| Version | Longest pause at 3 Mbit/s | Observation |
|---|---|---|
| One move per minute | 964 ms (872 ms at 1 Mbit/s) | The links filled again, and frames were 10 s old |
| Also rejecting new clients during that move | 452 ms | A client was still connected 12 s later |
| A move per lag, with a doubling interval (chosen) | 920 ms | Five moves in 25 s, as reconnecting clients returned to the drained gateway |

A client that returns to such a gateway can wait for up to that interval. The effect on an overloaded cluster was not measured.
