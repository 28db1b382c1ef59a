# STA9-5: after a shutdown, one broken link kept some shards unavailable for 30 s

- **State:** fixed
- **Test:** `TestShardsResumeAfterAShutdownDespiteABrokenLink` in `internal/testing/sim`, and `TestOnlyTheFinalStateOfAShutdownEndsTheWaitForASurvivor` in `internal/broker`

An independent model tester found it, in 4 of 4 runs on real processes: 6 of 16 shards were unavailable for 32 to 33 s, although each leader had the final state in its own files. Without the broken link, all were available at the first check, after 10 s. bd582c56 has the bug too.

**Cause.** The leader of a new generation asks every survivor for its state. It waited `survivorTimeout` for one that it could not reach, even with an offer of the shutdown's final state.

**Fix.** It does not wait then. No entry after the stop has an effect, so no survivor has a later state. Each one applies the recorded purges before it answers. The unreachable one stays a holder of messages.
