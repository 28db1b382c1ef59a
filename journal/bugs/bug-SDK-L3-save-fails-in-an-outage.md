# SDK-L3: `SaveCheckpoint` fails at once for an unavailable shard

- **State:** fixed
- **Test:** `TestCheckpointWriteOutlastsAnUnavailableShard` in `client`
- **Change:** `SaveCheckpoint` and `DeleteCheckpoint` wait for an unavailable shard until their context ends. It needs the new SDK.

It was a lead of an independent model tester, who saw it 15 times beyond f.

**Cause.** The retry loop took `StatusUnavailable` for a final refusal, as a publish does.

**Fix.** It repeats that status too. A write of a checkpoint is idempotent.
