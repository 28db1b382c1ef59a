# CON-8b: many waiting shards with large messages stop their member's other shards

- **State:** fixed
- **Test:** `TestSlowCallsWithLargeMessagesDelayNoOtherShard` in `internal/gateway/group`
- **Change:** A worker can hold one message per concurrent call beyond its 8 MiB.

A group member's idle workers got no message while its slow calls held 8 MiB, as five with messages of 1 MiB can, or while over 8 MiB waited behind its calls.

The rest of [CON-8](bug-CON-8-waiting-shard-stops-its-member.md), found with its fix.

**Cause.** Each shard may exceed its share by one message. The totals bound the memory of the worker and its gateway, which would otherwise be 1 GiB per member with 1,024 shards.

## Failed attempts

Both limits of 8 MiB were raised by 1 MiB for each concurrent call. That passed the test, and was run once for each case on real processes, with calls of 25 s on messages of 1 MiB and a gateway of 512 MiB.

| Slow topics | Concurrency | Other topics delivered within 4 s, of 100 | Worker's heap |
|---|---|---|---|
| 50, with three messages each | 64 | 0, as before | 56 MiB instead of 16 |
| 250, with one each | 512 | 76 instead of 0 | 226 MiB instead of 16 |

So the pause remains once the slow topics have a backlog, which then exceeds the gateway's 1/16. It was left out, since it would also end the documented bound on the memory of existing workers.
Discarding the queues behind slow calls and reading them again was not built; [CON-8](bug-CON-8-waiting-shard-stops-its-member.md) says why that cannot cover notices.

## Fix

With [order per topic](../group-coordinator.md), the queue behind a slow call is dropped after 10 ms and read again later, and a free call gets a message whatever the bytes in flight.
The queues behind an unacknowledged notice still count toward the limits. A handler ends that wait by returning from the notice.
