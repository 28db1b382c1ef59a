# REL-1b: a shutdown can add a second notice of a purge or a rule

- **State:** fixed
- **Test:** `TestNewCheckpointAfterAShutdownAndAPurge` and `TestEveryReadIsEqualWithAndWithoutShutdowns` in `internal/testing/sim`

The seeded comparison of runs with and without shutdowns found it, in 7 of 80 seeds. A new checkpoint got `purged` or `expired` after its `no_checkpoint`, for messages that were removed before it began.

**Cause.** The receipt of a notice is a digest of one generation's removals. The next generation has other offsets, so its scan reported its own removals again.

**Fix.** The receipt of such a start is the sum of the digests of consecutive generations. A scan accepts it if some range of the broker's generations that includes the scanned one has that sum.
Any further removal changes the sum, and a broker that lacks one of the archives cannot compute it. Both repeat a notice, and neither omits one.

**The other symptom was no fault.** With all reasons compared, 1 of the 80 seeds still differs: a resume gets `expired` with shutdowns, and `purged` without. Its messages had expired minutes before the purge of their topic, so both are true.
The comparison now merges only those two reasons, and no longer `no_checkpoint`.

**Cost.** After a shutdown, a scan whose receipt is not of its own generation computes each generation's digest.
