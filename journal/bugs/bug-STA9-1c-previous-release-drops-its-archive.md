# STA9-1c: a survivor of the previous release dropped its state while the leader waited for another

- **State:** fixed
- **Test:** `TestWaitingLeaderRenewsTheArchiveOfThePreviousRelease` in `internal/broker`

An independent model tester named the lead, and the model that fixed it reproduced it on seven hosts, one of which ran 9bf675b9. That one was draining, and was the running survivor of 9 shards. Their leaders waited for a second, dead survivor, which `recover` named 85 s later. The shards started empty, and all 6 retained messages that the run checked were lost. With the fix, none was.

**Cause.** Without a replica of the new generation, 9bf675b9 keeps an archive for a window, or for a minute after the last request. Since [STA9-1](bug-STA9-1-unreachable-holder-is-given-up.md), a leader can wait for longer, and it asked each survivor once.

**Fix.** The leader repeats its request to such a survivor every 10 s.

**Limit.** A survivor of 9bf675b9 that no leader reaches for that long still drops its archive, as it did in that release.
