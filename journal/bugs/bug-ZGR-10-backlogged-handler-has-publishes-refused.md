# ZGR-10: a handler with a backlog has its own publishes refused

- **State:** fixed
- **Test:** `TestHandlerWithABacklogPublishesEveryResult`, `TestPublishCallbacksAndCloseDoNotWaitForTheBacklogOfAHandler` and `TestManyHandlersWithLargeMessagesShareTheQueue` in `client`
- **Change:** A `WithHandler` that is behind no longer delays the publishes of its `Conn`, or has them refused. Its messages are then copied, and take 16 to 32 MiB per `Conn` at most. It needs the new SDK.

A lead of an independent model tester, who also saw it on 8b2de0e.

**Cause.** The acknowledgments waited behind the deliveries, so the producer's window stayed full as in an overload.

**Fix** (`client/queued_calls.go`). Once a publish is 250 ms old and the callbacks of one read take a millisecond, the readers queue the events of all subscriptions, and another goroutine dispatches them until none is left.
That replaces the queue of each checkpoint from [KIT-1](bug-KIT-1-handler-backlog-stops-saves.md), which had no limit over all subscriptions.

**Cost.** A subscription that fills the queue pauses and resumes from its cursor, as with `ReceiveMessages`, so its gateway sends some messages again. Those that have expired meanwhile give a gap notice ([GSD-2](bug-GSD-2-queue-discards-a-burst.md)).
