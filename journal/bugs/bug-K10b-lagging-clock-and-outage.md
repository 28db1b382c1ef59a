# K10b: a lagging clock and an outage together moved the start of a wildcard

- **State:** fixed
- **Test:** `TestWildcardResumesAtItsSubscribeWithALaggingClockAndAnOutage`, `TestWildcardResumesAtItsSubscribeAfterAStepOfItsGatewaysClock`, `TestWildcardResumesAtItsSubscribeWithoutTheBrokersOfItsSave`, `TestTopicResumesOnAGatewayWithALaggingClock` in `internal/gateway/mqtt`
- **Change:** A wildcard session that resumes before a silent shard has answered skips no message under any clock error or outage. It needs `finalize`. If every broker of the session's shard has restarted meanwhile, the silent shard starts at its oldest message, with a gap if earlier ones have expired.

The rest of [K10](bug-K10-wildcard-start-by-wall-clock.md), found while fixing it. It was reproduced in the simulator, and not on real processes, which share one clock here.

## Cause

The start needs an upper bound of the time since the SUBSCRIBE. The wall clock and the log time of the session's shard each give that time unless they have their own fault, and K10 took the
larger. With both faults it was too small. A step of the first gateway's clock between the SUBSCRIBE and its save had the same effect alone.

## Fix

`cursor_clock.go`: the record has the monotonic clocks of its shard's brokers, which each gateway knows from their heartbeats. They count through a pause and never step, and a node ID names one
process. If none of those brokers is left, the cursor loses its time. A connection ignores the steps of its own wall clock.

## Elsewhere

The fix of K10 also took the cursor of each exact topic for a provisional one. So a resume on a gateway whose clock was 1 s behind replayed those topics and ended the session. No release had that.

## Cost

16 bytes per replica in a record with a provisional cursor. The resume no longer reads the record's age.
