# SDK-L2: `ErrEndOfRetained` never reaches a subscriber that pauses often

- **State:** fixed
- **Test:** `TestRetainedEndReachesASubscriberThatStaysBehind` in `internal/testing/sim`
- **Change:** `ErrEndOfRetained` also reaches a consumer that stays behind. It needs the new SDK and upgraded gateways.

It was a lead of an independent model tester: one subscription had no marker after 40 s. The test reproduces that symptom without a fault; whether the tester's run had this cause is not known.

**Cause.** A resumed subscription cannot know what the earlier pages omitted, so its marker waited for the current end of each stream. Each pause is a resume, and moved that end.

**Fix.** The gateway tells the client each shard's end once its pages are read, and a resume returns it. Such a shard also needs no further read.
With only that change, finished shards filled the client's buffer before the others' pages arrived. So a resume's first pass waits up to 500 ms for those.
