# COP-6b: a survivor of the previous release hid its messages from new readers

- **State:** fixed
- **Test:** `TestEarliestStartIncludesTheMessagesOfASurvivorOfThePreviousRelease` and `TestLatestStartFindsTheMessageOfASurvivorOfThePreviousRelease` in `internal/catalog/processtest`
- **Change:** After a loss beyond f during an upgrade, a start at the earliest or latest message includes the messages of a survivor that still runs 8b2de0e. It needs an upgraded gateway and leader.

What remained of [COP-6](bug-COP-6-previous-release-admits-a-survivor.md), which an independent model tester found.

**Cause.** An old broker serves an archive only to a cursor of that generation. A new reader has none, and the catalog's table has no earlier generation.

**Fix.** An old survivor names its latest earlier generation in an inheritance reply, so each replica asks it for one after the other (`broker/outdated_archives.go`). The route lists them.
Before a gateway accepts a loss, it asks each old survivor for the start of each. It waits for a survivor that has not named its generations as for an unreachable one.

**Cost.** A start at the latest message reads the topic's whole archive from such a survivor.

`previous_survivor.py` and its control exit with 0. [COP-6c](bug-COP-6c-previous-release-admits-its-own-stop.md) remains.
