# CORE-8b: a filter keeps the epochs of a limited number of idle topics

- **State:** documented, and no fault of the server: nothing is missed and no position is reused. The renewal of the first 128 topics is deleted, so every idle topic of a filter follows one rule.
- **Test:** `TestIdleTopicOfAFilterGetsANewEpoch` in `internal/testing/sim`
- **Behavior:** If filters match over 128 idle topics of a shard, or more than fit in 1/64 of `--memory-limit`, the others get a new epoch after a window. The filter misses nothing, but sees their sequences start again.

The rest of [CORE-8](bug-CORE-8-filter-keeps-no-epoch.md).

**Why some limit must remain.** To continue a topic's sequence, the cluster must remember it. One lasting `trip/+` matches every trip that there has ever been, so G4 asks for unbounded state, and X19 bounds a broker's memory.
A broker that kept every record would fill up and then refuse all publishes for as long as the filter lasts.

**Failed attempt.** Without the limits, this bug's test passes. In the simulator, one filter then kept the records of all 6,000 topics that had each got one message; with them, the count stayed below 900.
