# LIM-6: a starved gateway keeps its phones

- **State:** fixed
- **Test:** `TestPhonesLeaveAThrottledGateway` in `internal/testing/sim`

Found by an independent model tester, on real processes. A gateway that got 2 to 10% of a core reported `degraded` but kept all its active phones, in 7 of 7 runs. Their messages took up to 22 s.

**Cause.** Starvation counts as a queue (`gateway/pacing.go`). A throttled loop reads in bursts, so one tick found a risen demand and set `isSaturated`. Only the end of the pacing clears that, which starvation prevents.
`shouldKeepPhones` then neither moved nor rejected a phone.

**Fix.** Beyond the trial of 4 s, only a rise of 12 ticks in a row keeps phones, and on a starved gateway only while the other gateways are full too. See [pacing-and-moves.md](../pacing-and-moves.md#which-phones-a-degraded-gateway-keeps).
On real processes, none of 1,000 phones remained after 17 s, in three runs.

**Cost.** Until an upgrade is finalized, no gateway knows that the others are full. One that the kernel's work for its own phones starves then moves them after 4 s.
