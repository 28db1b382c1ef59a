# LAS9-1: `remove` of a dead last survivor erases the shards that wait for it

- **State:** open
- **Test:** `TestRemoveRefusesTheDeadLastSurvivorOfAWaitingShard` in `internal/catalog/control`
- **Known issue:** After `recover` of two hosts, shards can wait for a third that has their last files. If that broker dies, `remove` accepts it, the shards start empty, and no command reports the loss. Restart the broker with its data directory, or name it in `recover`.

An independent model tester found it in 3 of 3 runs, and in 0 of 3 without `remove`. Six hosts shut down, and two stay away and are named in `recover`. A third has the last files of 6 or 7 of 128 shards, whose new leaders cannot reach it, so they wait ([STA9-1](bug-STA9-1-unreachable-holder-is-given-up.md)). It then dies, and `remove` exits with 0. Of 400 retained messages, 20 to 21 are lost, although the host returns with its directory 3 s later. `status` is healthy, without `messages_lost`. Readers do get `lost` and `Hivelane-Possibly-Stale`.

**Cause.** `Controller.RemoveBrokers` checks only members and predecessors, not `listNeededSurvivors`, and the broker's members of the new generation have been rebuilt elsewhere, empty. `inheritance.canReturn` ends the wait once the broker leaves the directory.

**Proposed fix,** not tried. Refuse while `hasNamedSurvivor(listNeededSurvivors(id), ...)` holds for a broker that is not lost, and advise `recover`.
