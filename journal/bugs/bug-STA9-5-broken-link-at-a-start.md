# STA9-5: after a shutdown, one broken link keeps some shards unavailable for 30 s

- **State:** open
- **Test:** `TestShardsResumeAfterAShutdownDespiteABrokenLink` in `internal/testing/sim`
- **Known issue:** If the link between two brokers is broken at the start after a shutdown, about a third of the shards of three hosts are unavailable for 33 s instead of 5 s. Nothing is lost, and they resume by themselves.

An independent model tester found it, in 4 of 4 runs on real processes: 6 of 16 shards were unavailable for 32 to 33 s, although each leader had the final state in its own files. Without the broken link, all were available at the first check, after 10 s. bd582c56 has the bug too.

**Cause.** The leader of a new generation asks every survivor for its state. `inheritance.advance` waits `survivorTimeout` for one that it cannot reach, even if it already has an offer with the shutdown's final state. With `survivorTimeout` set to 2 s, the test's pause is gone.

**No fix was attempted.** A shorter timeout would give up the retained messages, sessions and checkpoints of a survivor that is ahead after a crash. The leader may stop waiting only if an offer proves that no survivor has more.
