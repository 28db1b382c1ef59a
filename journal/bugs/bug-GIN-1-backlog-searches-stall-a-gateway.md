# GIN-1: the searches of throttled MQTT backlogs stalled a gateway

- **State:** fixed
- **Test:** `TestBacklogSearchesTakeTurnsWithOtherWork` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester, as a regression of the fix of [PER-2](bug-PER-2-rate-blocks-pings.md). With 200 throttled uploaders, another subject waited for up to 0.8 s, and was then sent away.

**Cause.** Each connection's search for a PINGREQ read up to 1 MiB from a timer, and those fell due together. A fix of [PER-3b](bug-PER-3b-refresh-behind-throttled-publishes.md) added a second such search.

**Fix** (`throttle.go`). The searches are steps of a job, which shares the driver's time. The second search was undone.
