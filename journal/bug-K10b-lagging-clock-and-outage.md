# K10b: a lagging clock and an outage together can move the start of a wildcard

- **State:** open
- **Test:** `TestWildcardResumesAtItsSubscribeWithALaggingClockAndAnOutage` in `internal/gateway/mqtt`
- **Known issue:** A wildcard session can skip one shard's messages if no replica of that shard answered its SUBSCRIBE, its own shard then has an outage of over 3 s, and it resumes on a gateway whose clock is over 3 s behind.

The rest of [K10](bug-K10-wildcard-start-by-wall-clock.md), found while fixing it, and reproduced in the simulator.

The start needs an upper bound of the time since the SUBSCRIBE. The wall clock and the log time of the session's shard each give that time unless they have their own fault, and the
fix takes the larger. With both faults, no node has measured it.

Starting every such cursor at the oldest message would lose nothing. It was rejected by argument: each of those resumes would replay a window of old messages, and usually report a false
gap, which ends the session of a client without positions.
