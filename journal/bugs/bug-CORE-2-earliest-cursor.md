# CORE-2: an earliest filter has no cursor for unscanned shards

- **State:** fixed
- **Test:** `TestEarliestFilterThatStopsAtItsConfirmationIsToldOfEveryMiss` in `internal/testing/sim`
- **Change:** The cursor of `sub --earliest` or `WithEarliest` covers every shard at once, so a resume after a re-creation or an expiry gets the surviving messages and a notice.

It was found by an independent model tester. The cause and the fix are those of [SDK-1](bug-SDK-1-earliest-filter-skips-shards.md).

**Elsewhere.** An exact topic with `--earliest` starts in the current generation, as a filter does. Its confirmation has a position, so it misses nothing later without a notice.

**Scripts.** `earliest_filter_misses_notice.sh` and its control exit with 0, also with `-variant=expiry`.
