# GSD-4: a fast handler gets one message for each call of a slow one

- **State:** fixed
- **Test:** `TestFastHandlerKeepsItsPaceBesideASlowOne` and `TestQueuedEventsCountTowardTheLag` in `client`
- **Change:** See ZGR-10.

The rest of [GSD-3](bug-GSD-3-queued-backlog-delays-other-subscriptions.md), found by an independent model tester: a fast handler fell behind the window, as on 8b2de0e, and `clients` did not show its lag.

**Cause.** A handler's turn was one event. It now lasts 5 ms. Pings also omitted the queued messages, which they now report.
