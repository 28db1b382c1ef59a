# ZGR-10: a handler with a backlog has its own publishes refused

- **State:** open
- **Test:** `TestHandlerWithABacklogPublishesEveryResult` in `client`
- **Known issue:** While a `WithHandler` is seconds behind, the SDK refuses some publishes of the same `Conn` with `ErrTimeout`, although the cluster is idle. Use `ReceiveMessages` or a second `Conn`.

A lead of an independent model tester, who also saw it on 8b2de0e.

**Cause.** The acknowledgments wait behind the deliveries, so the producer's window stays full as in an overload.

Not tried: queueing every handler's backlog, as [KIT-1](bug-KIT-1-handler-backlog-stops-saves.md) does for a checkpoint's. It needs a memory limit over all subscriptions.
