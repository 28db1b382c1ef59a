# GSD-3: a handler's queued backlog delays the other subscriptions

- **State:** fixed
- **Test:** `TestQueuedBacklogDelaysNoOtherSubscription` in `client`
- **Change:** See ZGR-10.

A regression of [ZGR-10](bug-ZGR-10-backlogged-handler-has-publishes-refused.md), found by an independent model tester: beside a checkpoint's handler, a `ReceiveMessages` loop waited 19 s, as on 8b2de0e, instead of 17 ms.

**Cause.** All subscriptions shared one queue. Each now has its own, and they take turns.
