# GSD-1: the save of an early cursor passes a notice

- **State:** fixed
- **Test:** `TestSaveOfTheFirstCursorKeepsTheNoticeOfANewCheckpoint` in `client`
- **Change:** See FSD-1. No release had this bug.

A regression of [FSD-1](bug-FSD-1-first-cursor-of-a-checkpoint.md), found by an independent model tester: after `SaveCheckpointAt` with a cursor from before a `GapNoCheckpoint` notice, the next run got no notice.

**Cause.** The save added the start of each shard that the cursor lacked, and that start follows the notice.

**Fix.** It adds only the shards that an earlier save of the subscription has included. That save has acknowledged their notice, so moving them back repeats only the messages.
