# SYS-14: a backfill's queue exceeded its limit on a link with jitter

- **State:** fixed
- **Test:** `TestBackfillUsesTheFreeCapacityWithAShortQueue` in `internal/testing/sim`
- **Change:** None: a repair delays live traffic a few milliseconds less on a slow link.

Found by a run of the simulator with further seeds. At seed 49 and a round trip of 20 to 40 ms, the queue was 62.7 ms, against the test's limit of 60. The test now always includes that seed.

The window is the most that was delivered in 1.5 round trips plus 10 ms. With requests of 128 KiB, jitter put one more reply in that time than the link carries, so the window was 1,056 KiB instead of about 900.
Smaller requests alone still gave 62 ms at another seed, so the gain was lowered too.

| Requests per window, gain | Seeds | Least part of the link | Median and longest queue |
|---|---|---|---|
| 4, 1.5 (before) | 49 | 79% | 49 and 63 ms |
| 16, 1.5 | 176 | 86% | 51 and 62 ms |
| 16, 1.4 | 300 | 85% | 49 and 58 ms |
| 16, 1.3 (kept) | 300 | 85% | 46 and 57 ms |

A window below 2 MiB takes up to four times as many requests. Real processes were not measured.
