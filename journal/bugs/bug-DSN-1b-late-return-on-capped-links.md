# DSN-1b: a zone's return can overload capped links

- **State:** fixed
- **Test:** `TestPartlyRepairedZoneReturnsOnCappedLinks` in `internal/testing/sim`
- **Change:** A backfill backs off from a source that replies late, and a returned zone gets its leaderships first, in steps that do not grow while its sources are full.

This remained of [DSN-1](bug-DSN-1-repair-overloads-the-survivors.md). A sweep of seeds in the simulator found it, with links that the load fills to three quarters. At bd582c56, 11 of 12 seeds paused for 2.4 to 15 s, and 8 failed publishes.
On real processes, DSN-1's scenario paused for 4.0 and 6.7 s in 2 of 13 runs. After the fix of [DSN-1d](bug-DSN-1d-proxies-overload-the-survivors.md), it paused for 2.2 s in 1 of 15.

**Causes.** The survivors' output is the source of every copy.

- A window cannot shrink below one request. With 20 kB/s spare, each receiver's 4 KiB is a queue of 200 ms at the source, and those queues add up.
- Each refilled shard adds a follower to a survivor that still leads the returned zone's shards. The refill went in the order of the shards' IDs, so that work came before most of the relief.
- The refill's steps doubled three times before the survivors' reports showed a queue.

A survivor was then quarantined. Its leaderships filled the next one's link, and the cluster did not recover under the load.

**Fix and cost:** [repair-pacing.md](../repair-pacing.md#sources-that-are-nearly-full). `TestReturnedZoneGetsItsLeadershipsFirst` covers the order, `TestStepsOfARefillDoNotGrowWhileItsSourcesAreFull` the steps, and `TestRefillOfAZoneEndsUnderALoadOnCappedLinks` that the copies still end.

**Failed attempt.** Steps of the refill every 10 s instead of 3 while brokers queue left 2 of 8 runs, and keep shards at two replicas for longer.

**The real scenario can exceed a link before its fault.** It draws 300 topics for 144 shards anew in each run, and the survivors' links are about 80% full on average, with headers. The fullest is at 90 to 100%.
One traced run paused for 2.08 s with this fix. Its fullest broker was at the cap from the first second and was quarantined 4 s before the zone died, after which its shards needed it for a majority.
Those shards then go at that broker's speed, as [held-back-followers.md](../held-back-followers.md#a-survivor-that-quorums-need) describes.
