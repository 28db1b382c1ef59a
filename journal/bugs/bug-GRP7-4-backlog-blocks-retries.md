# GRP7-4: a backlog of other topics blocked retries, and failed messages expired

- **State:** fixed
- **Test:** `TestFullQueuesLetNoFailedMessageExpire` and `TestRetryIsQueuedBesideAFullBacklog` in `internal/gateway/group`

An independent model tester gave a serial member 5,000 messages of 1 KB while 20 others waited for a retry. Those expired without a dead letter. In another run, a retry after 3 s took 58.8 s, as in 9bf675b9.

**Cause.** No reread started while the member's queues were full.

**Fix.** Retries have a reserve of 512 KiB, and messages that are to become dead letters have another. All 20 became dead letters, and the retry took 13.8 s, as without a full queue.

**Rejected.** With one reserve, retries that wait for the worker would block the dead letters. With a higher limit for the same count, retries could keep the feed stopped.

**Cost.** Up to 1 MiB more per member, plus one message for each reserve. While the queues are full, a reread waits up to 250 ms.
