# LIM-6: a starved gateway keeps its phones

- **State:** open
- **Test:** `TestPhonesLeaveAThrottledGateway` in `internal/testing/sim`
- **Known issue:** A gateway that gets 2 to 10% of a core, as under a CPU quota, reports `degraded` but can keep all its active phones. Their messages took up to 22 s.

Found by an independent model tester, on real processes. It showed in 7 of 7 runs. Without the phones' traffic, all of them moved.

**Cause.** Starvation counts as a queue (`gateway/pacing.go`). A throttled loop reads in bursts, so one tick finds a risen demand and sets `isSaturated`. Only the end of the pacing clears that, which starvation prevents.
`shouldKeepPhones` then neither moves nor rejects a phone.

**Proposed fix.** Keep no phone for `ReasonStarved` beyond the trial of 4 s, and set `isSaturated` only for a lasting surge. The kernel's work for the phones' own packets can also starve a loop, so that needs the runs of [overload.md](../overload.md) again.

Without `isSaturated` in `shouldKeepPhones`, all phones of the test left.
