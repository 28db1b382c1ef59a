# KIT-1: a handler's backlog stops the saves of its checkpoint

- **State:** fixed
- **Test:** `TestSaveDoesNotWaitForTheBacklogOfAHandler` in `client`
- **Change:** A checkpoint is saved every second while its `WithHandler` works through a backlog. Those messages are then copied, as in ZGR-10.

Found by an independent model tester: after 30 s and 12,799 calls of 2 ms, the checkpoint covered 425.

**Cause.** The answer to a save followed megabytes of deliveries, which the reader took at the handler's pace. A connection's first save needs two answers.

**Fix** (`client/queued_calls.go`). Once a save has been unanswered for 100 ms, the reader puts the messages into a queue, which pauses subscriptions when full. Another goroutine calls the handler until the queue is empty, under the same lock as all callbacks.
Saves that do not wait for their answers were rejected, since a late one could then undo another instance's.
