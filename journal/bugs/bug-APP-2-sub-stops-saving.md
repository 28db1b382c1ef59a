# APP-2: one unavailable shard stops the periodic saves of `sub --checkpoint`

- **State:** fixed
- **Test:** `TestSubKeepsSavingBesideAnUnavailableShard` in `cmd/hivelane`
- **Change:** `sub --checkpoint` keeps saving the available shards during another's outage, and reports each failed save. No release had this bug.

It was found by an independent model tester: after 30 s of an outage, a SIGKILL repeated 3,961 of 4,781 acknowledged messages of the healthy shards.

**Cause.** Since [SDK-L3](bug-SDK-L3-save-fails-in-an-outage.md), `SaveCheckpointAt` waits for the shard, with the cursor from its start. `sub` used it for its periodic saves.

**Fix.** They share the code of the SDK's periodic saves, which leave a failure to the next one. A context value selects that, so the public API is unchanged. The first save of an outage still waits for the gateway's 3 s.

**Elsewhere.** A waiting `SaveCheckpoint` kept undoing its own subscription's periodic saves. Each attempt now takes the current cursor, and the attempts back off to 500 ms.

**Scripts.** The control of `sub_checkpoint_stops_in_outage.py` exits with 0. The script still exits with 1, since it also counts the unavailable shards, which cannot store a cursor.
Counted apart, the healthy shards repeated 86 messages of the last 0.6 s, and the unavailable ones 27 of the 0.5 s before the outage.
