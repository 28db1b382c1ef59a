# UNL-30: one member's many late reports stall the home shard's broker

- **State:** fixed
- **Test:** `TestAddingAResultCopiesNeitherTheOthersNorTheProgress` in `internal/broker/coordinator`

This is the untraced rest of PAU-16, which an independent model reviewer listed. A profile of bursts of late reports had 40% of its time in the coordinator's `addResult`.

**Cause.** Each added result copied the shard's other results, its blocked topics and its digests.

**Fix.** The result is appended, and the shard keeps their total size. For 4,000 results beside 64 KiB of digests, the allocation fell from 370 KB to under 2 KB each. The run with real nodes that showed 2.2 s was not repeated.
