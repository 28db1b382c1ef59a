# HOS9-2b: a broker's binary is busy for a moment after its crash

- **State:** open
- **Outcome:** not reached
- **Test:** `TestExecutableIsFreeAfterAKill` in `internal/node/supervisor`
- **Known issue:** After SIGKILL or a crash of a broker with clients, `cp` onto its binary fails with "Text file busy" for 0.1 s plus 150 ms per GB. Replace the binary with `install` or `mv`.

What remains of [HOS9-2](bug-HOS9-2-memory-holder-outlives-a-planned-exit.md). The holder exists to keep the address space beyond a crash, and that maps the executable. Without it, a dead broker's clients reconnect later (UNL-49), which is the worse bug.
