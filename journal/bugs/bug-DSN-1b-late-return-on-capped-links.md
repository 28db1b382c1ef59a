# DSN-1b: a zone's return can overload capped links

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestZoneReturnsOnFullLinks` in `internal/testing/sim`
- **Known issue:** If the brokers' links are about 90% full on average, or one is 95% full, a lost zone's return can overload them. Deliveries then pause for 2 to 15 s, and publishes can be refused. On real processes whose fullest link was 95% full, 1 of 8 runs paused for over 2 s. At 70% load with `--repair-delay 1m`, 2 of 9 paused for 3 and 10 s.

This remained of [DSN-1](bug-DSN-1-repair-overloads-the-survivors.md). A sweep of seeds in the simulator found it, with links that the load fills to three quarters. At bd582c56, 11 of 12 seeds paused for 2.4 to 15 s, and 8 failed publishes.
On real processes, DSN-1's scenario paused for 4.0 and 6.7 s in 2 of 13 runs. After the fix of [DSN-1d](bug-DSN-1d-proxies-overload-the-survivors.md), it paused for 2.2 s in 1 of 15.

**Causes that are fixed.** The survivors' output is the source of every copy.

- A window cannot shrink below one request. With 20 kB/s spare, each receiver's 4 KiB is a queue of 200 ms at the source, and those queues add up.
- Each refilled shard adds a follower to a survivor that still leads the returned zone's shards. The refill went in the order of the shards' IDs, so that work came before most of the relief.
- The refill's steps doubled three times before the survivors' reports showed a queue.

A survivor was then quarantined. Its leaderships filled the next one's link, and the cluster did not recover under the load.

**Partial fix and cost:** [repair-pacing.md](../repair-pacing.md#sources-that-are-nearly-full). `TestPartlyRepairedZoneReturnsOnCappedLinks` now keeps the limit in its 12 seeds. `TestReturnedZoneGetsItsLeadershipsFirst` covers the order, `TestStepsOfARefillDoNotGrowWhileItsSourcesAreFull` the steps, and `TestRefillOfAZoneEndsUnderALoadOnCappedLinks` that the copies still end.

**Failed attempt.** Steps of the refill every 10 s instead of 3 while brokers queue left 2 of 8 runs, and keep shards at two replicas for longer.

**Nearly full links.** DSN-1's scenario on real processes caps only the survivors' input, which the copies hardly use, so the fix did not change it.
One cluster at a time on a saturated machine, it paused for 0.2 to 1.5 s in seven runs, and for 2.9, 4.3 and 9.5 s in three. The last refused 1,251 publishes. Builds or sweeps shared the CPUs in those three.
At 1978922a, which has no further fix for it, six runs with the CPUs to themselves paused for 0.2 to 1.1 s.

- It draws 300 topics for 144 shards anew in each run. With headers, the links are 78% full on average, and the fullest is at 82 to 100% before any fault.
- The return adds about 12% to every survivor's input for 8 to 15 s, with and without the fix. Its packets rise from 900 to 1,200 per second.
- With a cap 4% lower, the four of ten traced runs that paused for over 2 s each had a link at about 94% or more before the kill. Two of those four were of bd582c56.

A survivor above its cap is quarantined, and the proxies, elections and catch-ups for it fill the next link. The simulator does the same with links 10% slower than those above.

**Failed attempt.** A follower offered no proxy for a leader that it suspected too. Four real runs with a cap 11% lower still proxied 1.1 to 2.4 MB each, against 0.2 to 1.1, and all paused for over 2 s.
A likely reason is that a follower with a full link of its own has a high baseline, and so suspects nobody.

**Second partial fix and cost:** [detours.md](../detours.md). A full link gets no needless proxies, relayed results, backfill or repeated entries. `TestZoneReturnsOnNearlyFullLinks` failed in 7 of its 12 seeds, and now passes.
`TestOnlyADelayOfOneLinkHasAFasterDetour`, `TestOnlyANewDelayOfFewHostsIsAQueue`, `TestNewLeaderRepeatsNoLargeLogOnALinkWithAQueue` and `TestFollowerForwardsOnlyForAGatewayThatHasItsOffer` cover the parts.
On a busy machine, DSN-1's scenario then paused for 0.20, 0.47 and 1.25 s, and for 0.13 to 0.23 s in three runs without a repair. None refused a publish.

**What remains.** With links a further 7% slower, 3 of 6 seeds pause for 2.3 to 14 s, which is the expected failure.
In the real runs that still paused, the gateway's proposals rose from 1.25 MB/s to 1.5 or more while the leaderships moved. Each move repeats the proposals in flight, and on a link with a queue those are many.

**Not tried.** A leader that appends no copy of a proposal that is in its log, a limit on the leaderships that move to a broker whose link already queues, and fewer changes of the catalog during a refill.
