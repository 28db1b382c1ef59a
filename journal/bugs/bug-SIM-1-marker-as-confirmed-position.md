# SIM-1: a reader of the latest message was confirmed at a position that never existed

- **State:** fixed
- **Test:** `TestLatestReaderThatSkipsASurvivorIsConfirmedAtARealPosition` in `internal/testing/sim`
- **Change:** None: no release had this bug.

Seed 20014483 of `TestSeeds` found it, against the fixes of [OPS-7b](bug-OPS-7b-new-readers-skip-archives.md) and VUP-1. It was not run on real processes, and no tester has tried this fix.

**Cause.** A start at the latest message asks the archives with a marker in place of a position. If a survivor stayed unreachable, the marker was still the cursor at the confirmation.
The notice that followed said `expired` if another survivor had answered without a gap.

**Fix.** Such a subscription is confirmed at the start of the first generation, as one at the earliest message is, and its notice says `lost`. The test shows the position; only the seed showed the reason. Both now pass.
