# LAG-2: the late successes of a group's last worker count as pending

- **State:** fixed
- **Test:** `TestBacklogOmitsTheSuccessOfAPausedWorker` in `internal/node`, `TestBacklogOmitsTheFinishedMessagesAtTheStartOfATopic` in `internal/broker/topic`
- **Symptom:** If a group's last worker is paused for seconds during a call, and leaves right after its success, `groups` and the lag metrics count that call's messages as pending until the next member joins. That member does not get them again.

Found while [LAG-1](bug-LAG-1-backlog-measurement-bursts.md) was measured with 100 groups on starved CPUs, both before and after its fix. Three groups showed 6,537 to 6,965 pending messages, and their next members got the expected 3,000.

A worker that is stopped for 4 s during its only call leaves a count of 1, with nothing to deliver: 2 of 2 runs on 00c565d1, and 2 of 2 on 08d5951c. The count was 0 without the pause, and in 2 of 2 runs on d4d5e483.

**Cause**, from reading the code. A removed worker's successes are stored in `ShardProgress.Digests`, and the cursor passes them only when an owner reads those messages again. `EncodeProgressSummary` has only the cursors, since only gateways decode digests.

Without a member, the report even waits among the shard's results, which the summary also lacked.

**Fix.** The summary carries the digests themselves, from the progress and from the waiting results, and the cursors of those results. A shard's leader computes the digests of each topic's first pending messages, and omits those that match.
Subtracting the number of digests would count too few, since some name messages that the cursor has passed.

A summary has at most 32,768 digests, so that it fits into one request. A message with a stored success counts as finished even where the next owner repeats it to keep its topic's order.
