# LIM-4: a subscriber that has left its feed cannot return beside bulk readers

- **State:** open
- **Test:** `TestServiceCatchesUpBesideBulkReaders` in `internal/testing/sim`
- **Known issue:** If hundreds of clients read histories or backlogs on a gateway, a service that fails over to it falls further behind for as long as they read: 9 to 12 s after 15 s.

Found by an independent model tester, on real processes. It showed in 3 of 3 runs with 600 readers of histories, and not with 45.
It is also the part of UNL-52 which says that admission does not limit catch-up. The rest of UNL-52 is [K46](bug-K46-latency-beyond-the-capacity.md).

**Cause.** A lagging subscription fetches one page per turn, in one queue with all readers (`gateway/egress/fetch.go`, `bulk.go`). So it gets one reader's share, whatever its topic's rate.
The live messages that would let it join are in the cache from which the readers' pages evict them.

**The test** has 400 readers that start from the earliest message again and again. Its control has none.

**Proposed fix,** not tried. Serve a subscription that has just left a feed before bulk readers, at its topic's rate or more, and keep live messages in a cache of their own.
