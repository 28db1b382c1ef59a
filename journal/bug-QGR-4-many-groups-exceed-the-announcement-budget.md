# QGR-4: the calls of many groups on one connection exceed its announcements

- **State:** open
- **Test:** `TestCallsOfManyGroupsOnOneConnectionAreAnnounced` in `internal/gateway/group`
- **Known issue:** If one `Conn` runs batches that span most shards in four or more groups when its gateway fails, other members can overlap those calls. Use a `Conn` for each group, or fencing tokens.

The rest of [TRE-2c](bug-TRE-2c-takeover-overlaps-a-running-call.md), found by an independent model tester.

**Cause.** A connection may write 16 running records per shard in 2 s. Each group needs six at first, and the gateway drops the excess, so the records expire.

Not tried: a budget for each group. It needs another limit on the writes that one connection can cause.
