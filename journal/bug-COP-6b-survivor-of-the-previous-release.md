# COP-6b: a survivor of the previous release hides its messages from new readers, and can admit its own stop

- **State:** open
- **Test:** `TestEarliestStartIncludesTheMessagesOfASurvivorOfThePreviousRelease` in `internal/catalog/processtest`
- **Known issue:** If the only survivor of a loss beyond f runs 8b2de0e, a start at the earliest message skips its messages; a resume gets them. If 8b2de0e also leads the catalog, the survivor's SIGTERM does not wait, so run `safe-to-stop` against an upgraded broker first.

What remains of [COP-6](bug-COP-6-previous-release-admits-a-survivor.md). Both parts are [OPS-7b](bug-OPS-7b-new-readers-skip-archives.md) on a broker that lacks its fix.

The stop is decided between two processes of 8b2de0e, so this release cannot prevent it.

An old broker serves an archived topic only for a position in that topic's epoch, and a filter only for a cursor in that generation. A new reader has neither, and the catalog's table of an unfinalized
cluster has no earlier generation. The leader could learn the generation during the inheritance, and a gateway could scan it for each topic's epoch. That fix is untried.
