# CON-8b: many waiting shards with large messages stop their member's other shards

- **State:** open
- **Test:** `TestSlowCallsWithLargeMessagesDelayNoOtherShard` in `internal/gateway/group`
- **Known issue:** A group member's idle workers get no message while its slow calls hold 8 MiB, as five with messages of 1 MiB can, or while over 8 MiB wait behind its calls and notices, or 1/16 of the gateway's memory behind those of all members.

The rest of [CON-8](bug-CON-8-waiting-shard-stops-its-member.md), found with its fix.

**Cause.** Each shard may exceed its share by one message. The totals bound the memory of the worker and its gateway, which would otherwise be 1 GiB per member with 1,024 shards.
