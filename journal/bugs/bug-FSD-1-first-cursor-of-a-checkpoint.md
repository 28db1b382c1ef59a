# FSD-1: the first cursor of a checkpoint subscription was empty

- **State:** fixed
- **Test:** `TestFirstCursorOfACheckpointIsItsStart` in `client`
- **Change:** A subscribe with a checkpoint waits for the stored cursors, up to 2 s for an unavailable shard, so its first `Cursor` states its start. `SaveCheckpointAt` also moves back the shards that an early cursor lacks.

An independent model tester took `Cursor` before the first message, received 200, and called `SaveCheckpointAt` with it. That succeeded, and the next run got none of the 200. `WithCursor` with the same cursor repeated the whole window. With 1,024 shards, cursors at the first messages were partial too.

**Cause.** The gateway confirmed the subscription before it read the checkpoint. Each shard's start followed as progress, which the SDK applies only when the loop takes it. A save writes only the shards that its cursor has.

**Fix.** For a request without cursors, the gateway reads the checkpoint first and puts the starts into the confirmation. The SDK also keeps each shard's first cursor, and `SaveCheckpointAt` writes it for a shard that its argument lacks and that it has saved since. That covers a shard that starts late, and a gateway of the previous release.

**Cost.** The confirmation takes one round of reads. With an unavailable shard, it and the first messages take 2 s, as for any other new filter (S11).

A cursor still lacks a shard until that has started: after an outage beyond those 2 s, or before a `GapNoCheckpoint` notice. `WithCursor` starts such a shard at its oldest message, so it skips nothing.

**Measured.** The tester's cases `rewind` and `cursors` (1,024 shards, 6 node faults) passed, in one run each.
