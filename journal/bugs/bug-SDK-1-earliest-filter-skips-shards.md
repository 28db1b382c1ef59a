# SDK-1: a filter that starts at the oldest message skips shards silently

- **State:** fixed
- **Test:** `TestEarliestFilterThatStopsAtItsConfirmationIsToldOfEveryMiss` in `internal/testing/sim`
- **Change:** A filter has a cursor for every shard from its confirmation on, so each later miss gets a notice, also with the previous SDK and before `finalize`. `WithEarliest` now costs one log read per shard, and waits up to 2 s for a shard without a leader.

It was found by an independent model tester: a `WithEarliest` loop fell behind by more than the window, and 174 to 186 of 200 later messages had neither a delivery nor a notice.

**Cause.** The confirmation had cursors only for `StartNext`. Any other shard got its cursor from its first scan, and the SDK paused before most were scanned. Each resume
then started them at the oldest message again. The only guard counted from the subscribe, which each resume repeated.

**Fix.** `filterfeed/earliest.go` reads each missing shard's start with `RecordGetOrStart` before the confirmation. A shard that has not answered in 2 s starts at offset 0
of its generation, so its scan reports whatever is gone. That can include messages from before the subscription. The guard is deleted, since no scan lacks a cursor.

**Elsewhere.** The same change covers a reconnect and a `Cursor` during the first pass ([CORE-2](bug-CORE-2-earliest-cursor.md)), and a gateway without a route ([REC-10](bug-REC-10-shard-without-a-route.md)).
A checkpoint reads its missing cursors again at each resume, and reports `no_checkpoint` itself. A `Cursor` that the previous release issued may still lack shards.

**Cost.** A backlog that expires between the confirmation and its scan now gets a notice; it used to be skipped.

**Scripts.** `filter_earliest_silent_skip.sh` and its control exit with 0; both had notices for 1,023 shards. The case also holds with the previous release's SDK.
