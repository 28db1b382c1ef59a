# CON-8: one waiting shard with a backlog stops its member's other shards

- **State:** fixed
- **Test:** `TestWaitingShardsBacklogDelaysNoOtherShard` in `internal/gateway/group`
- **Change:** The backlog behind a group's slow call, gap notice or dead letter no longer stops the member's other shards. Such a member takes up to 8 MiB more on its gateway. With concurrency, one shard has at most 4 MiB in flight instead of 8.

It was found by an independent model tester: beside one topic's calls of 25 s, three idle workers got no message for 40 s.

**Cause.** A member's shards shared 1 MiB of queues and 8 MiB of deliveries, and one shard's part was limited only by a count of messages.

**Fix.** A shard of a concurrent member takes a share of both. If the queues still fill with entries that cannot be sent, the member's next tick, within 250 ms, closes their feeds and gives the other shards a new 1 MiB.
Discarding those entries was rejected: behind a slow notice they would expire, and the group would get only notices.

**Cost.** In single runs, one topic's backlog of 60 MB took 1.0 s instead of 0.7 s at a concurrency of 4, and as long as before at 1 and 32. An independent model tester measured 6 s instead of 3.4 s for another backlog at 32. [CON-8b](bug-CON-8b-many-waiting-shards.md) is beyond the limits.
