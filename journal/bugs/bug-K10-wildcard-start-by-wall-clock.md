# K10: a wildcard session skipped messages if it resumed on a gateway whose clock was behind

- **State:** fixed
- **Test:** `TestWildcardResumesAtItsSubscribeOnAGatewayWithALaggingClock` in `internal/gateway/mqtt`
- **Change:** A wildcard session that resumes before a silent shard has answered misses no message because two gateways' clocks differ. It needs `finalize`.

From the project's earlier records. It was reproduced in the simulator with a clock 20 s behind, and not on real processes, which share one clock here.

## Cause

A provisional cursor has the wall clock of its SUBSCRIBE. A gateway whose clock was behind took the subscription for younger, and started too late.

## Fix

The record has its writer's wall clock, and its shard reports its age in log time. Their sum is a lower bound of the writer's clock now, and the reader moves the cursors back by
what its own clock lacks. A clock that is ahead only starts earlier.

Log time omits outages, so [K10b](bug-K10b-lagging-clock-and-outage.md) has replaced that age with the brokers' monotonic clocks.
