# CON-8b: many waiting shards with large messages stop their member's other shards

- **State:** open
- **Test:** `TestSlowCallsWithLargeMessagesDelayNoOtherShard` in `internal/gateway/group`
- **Known issue:** A group member's idle workers get no message while its slow calls hold 8 MiB, as five with messages of 1 MiB can, or while over 8 MiB wait behind its calls and notices, or 1/16 of the gateway's memory behind those of all members.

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
