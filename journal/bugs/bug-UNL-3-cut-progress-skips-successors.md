# UNL-3: a resume with over 1,024 unfinished shards can skip successors

- **State:** fixed
- **Test:** `TestResumeCanNameEveryUnfinishedShardOfAReadOfSuccessors` in `internal/gateway/filterfeed`

An independent model reviewer found it among the limits of [SDK-8](bug-SDK-8-retained-successors.md). No script shows it on real processes.

**Cause.** A resume names the last message of each unfinished shard. The SDK cuts the names if they exceed the frame, and a cut topic starts again at its retained message. If that had been replaced, the remaining successors were skipped.

**Fix.** The gateway starts no more shards than a resume can name whole: all of 1,024 shards, and 398 of 16,384. It needs no new SDK.

**Cost.** If that many started shards are unavailable, the retained messages of the others wait for them.
