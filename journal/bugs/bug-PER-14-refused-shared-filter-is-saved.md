# PER-14: a shared filter above the limit of patterns closed every resume of its session

- **State:** fixed
- **Test:** `TestSharedFilterAboveTheLimitOfPatternsIsNotSaved` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester, in the limit of [STR-9](bug-STR-9-overlapping-filters.md).

**Cause.** A member asks the brokers for its filter once it has shards. The SUBACK and the session's save had preceded their refusal.

**Fix** (`shared_admission.go`). A new shared subscription whose pattern counts toward that limit first opens a plain feed of its filter. A refusal then closes the connection before the save, as for a wildcard.
That SUBACK can wait 2 s for a silent shard.

**Scripts.** `refused_group_blocks_session.py` and its control hold.
