# PHO-7: a subject at its share could not connect to remove its retained messages

- **State:** fixed
- **Test:** `TestSubjectAboveItsShareConnectsToRemoveARetainedMessage` in `internal/gateway/mqtt`
- **Change:** A subject at its share of the brokers' memory can still open an MQTT connection without a will, while it has fewer than four records on that shard.

Found by an independent model tester: up to 20 of 20 CONNECTs got 0x97.

**Cause.** Every connection creates a session record, which counted against the share.

**Fix.** A new session below 1 KiB is exempt while its subject has fewer than four records on the shard, and the broker is below 88% of its limit. That is at most 4 MiB per subject on 1,024 shards.
[PHO-7b](bug-PHO-7b-many-sessions-at-the-share.md) is what remains.

**Scripts.** `removal_refused_at_share.py` and its control hold.
