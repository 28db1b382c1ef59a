# ZGR-8: one long call stops the shards of its member's finished calls

- **State:** fixed
- **Test:** `TestFinishedCallsDoNotWaitForALongOne` in `internal/sdk/clientcore`
- **Change:** See K18d. No release had this bug.

A regression of [K18d](bug-K18d-long-call-overlaps-its-repeat.md), found by an independent model tester: beside a call of 65 s, six other topics fell behind a window of 45 s.

**Cause.** The worker announced every shard until its last call had returned.

**Fix.** It drops a failed call's shards at once, and a successful one's after 3 s. That call can then be repeated, without an overlap, since its report needs a join ([K18b](bug-K18b-unreported-call-repeats.md)).
