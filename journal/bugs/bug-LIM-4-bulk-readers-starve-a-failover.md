# LIM-4: a subscriber that had left its feed could not return beside bulk readers

- **State:** fixed
- **Test:** `TestServiceCatchesUpBesideBulkReaders` in `internal/testing/sim`, `TestCachesShareTheirLimitWithoutDisplacingEachOther` in `internal/gateway/egress`

Found by an independent model tester, on real processes. A service that failed over to a gateway with 600 readers of histories was 9 to 12 s behind after 15 s, in 3 of 3 runs, and not with 45 readers.
It is also the part of UNL-52 which says that admission does not limit catch-up. The rest of UNL-52 is [K46](bug-K46-latency-beyond-the-capacity.md).

**Cause.** A lagging subscription fetched one page per turn, in one queue with all readers. So it got one reader's share, whatever its topic's rate.
The live messages that would have let it join were in the cache from which the readers' pages evicted them.

**Fix.** A subscription that is near the head, or has advanced by less than four times its topic's new messages, waits in a queue of its own for fetches and for turns (`gateway/egress/priority.go`).
That queue alternates with the bulk readers'. Live messages have their own cache, and the larger of the two caches yields to the other. [Readers in a recovery](../readers-in-a-recovery.md) has the options and the figures.

**Cost.** Bulk readers get half of the catch-up's turns while urgent subscriptions want more. Each cache has 16 MiB instead of 32 while both are full.
