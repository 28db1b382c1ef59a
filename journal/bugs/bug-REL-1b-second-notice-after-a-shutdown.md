# REL-1b: a shutdown can add a second notice of a purge or a rule

- **State:** open
- **Test:** `TestNewCheckpointAfterAShutdownAndAPurge` in `internal/testing/sim`
- **Known issue:** For one window after a shutdown, a new checkpoint can get a `purged` or `expired` notice after its `no_checkpoint`, for messages that were removed before it began. A filter's resume can get `expired` for purged messages. Each notice stands for messages that are gone, and none is omitted.

The seeded comparison of runs with and without shutdowns found it, in 7 of 80 seeds, of which 60 had purges or a rule.

**Cause.** The receipt of a notice is a digest of one generation's removals. The next generation has other offsets, so its scan reports its own removals again.

**Left to try.** A receipt would have to cover several generations, and cursors, checkpoints and sessions store it in 8 bytes. It could be the sum of the generations' digests, which only a broker that has all of them can check.
A mistake there would omit a notice, whereas this bug only adds one.
