# QGR-4: the calls of many groups on one connection exceed its announcements

- **State:** fixed
- **Test:** `TestCallsOfManyGroupsOnOneConnectionAreAnnounced` in `internal/gateway/group`
- **Change:** See TRE-2c.

The rest of [TRE-2c](bug-TRE-2c-takeover-overlaps-a-running-call.md), found by an independent model tester: with batches that spanned most shards in four groups, other members overlapped the calls.

**Cause.** A connection could write 16 running records per shard in 2 s. Each group needs six at first, and the gateway dropped the excess, so the records expired.

**Fix** (`group/running_calls.go`). The limit applies to a shard's writes in flight, as for a checkpoint's saves, and further ones wait for up to 2 s. A connection may have the announcements of 1,024 members waiting, with one bit per shard each.

On real processes, a gateway was killed during the batches of 12 groups on 256 shards. Other members got 19,207 messages of those shards before the fix, and none with it, also with 1,024 shards.
