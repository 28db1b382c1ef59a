# CORE-7: one unavailable shard slowed a filter's catch-up of the others

- **State:** fixed
- **Test:** `TestUnavailableShardDoesNotSlowACatchUpUnderARule` in `internal/testing/sim`
- **Change:** While a shard is unavailable, a filter that spans a retention rule catches up on the other shards at its usual rate. It needs no `finalize`.

A lead of an independent model tester. It was reproduced in the simulator, and not on real processes.

A notice waits up to 1 s for the gaps of other shards, so that one outage gives one notice. An unavailable shard used up that second each time. Meanwhile a rule of 5 s advanced, so the next scan had another gap.
The reader got one result per second: 40 of a backlog of 500 messages in 8 s. A faster publisher would have pushed it out of the window.

A shard whose notice has waited in vain now waits no second time, until a batch ends with no shard undecided. The test's reader gets the whole backlog.

## The tester's other leads

| Lead | Result |
|---|---|
| Before finalization, purged and expired messages give one notice per 25 ms | It needs shard version 3, which this release no longer runs. The `random` scenario with the previous release, upgraded and finalized under faults, had no violation in 24 rounds with 84,555 acknowledged publishes. |
| Rules starve a backfill | [SYS-8](bug-SYS-8-rules-starve-backfill.md) |
| A second re-creation forgets survivors | [SYS-2](bug-SYS-2-second-recreation-forgets-survivor.md) |
| A topic with only a filter subscriber gets a new epoch | [CORE-8](bug-CORE-8-filter-keeps-no-epoch.md) |
| Three long pauses ended without a verdict | Not examined. The tester's repeats passed. |
