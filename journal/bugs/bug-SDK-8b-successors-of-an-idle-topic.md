# SDK-8b: `WithRetained` reports no expired successor of an idle topic

- **State:** fixed
- **Test:** `TestExpiredSuccessorOfAnIdleTopicIsAGap` in `internal/testing/sim`, and `TestForgottenSuccessorIsAGapUntilTheReplacement` in `internal/broker/topic`
- **Change:** `WithRetained` also reports the expired messages after a retained one if their topic has been idle for a window, by a gap with `IsBeforeSubscribe`. It needs the new SDK, and covers topics that become idle after `finalize`; a program that subscribes again after each gap must ignore this one.

The rest of [SDK-8](bug-SDK-8-retained-successors.md), raised by an independent model reviewer and reproduced in the simulator. The omitted messages expired before the subscription began.

**Cause.** The shard forgot an idle topic's record, which was the only trace of those messages.

**Fix.** The retained message gets a flag when a record with a later message expires. Every subscription then gets the notice until that message is replaced. The presence recipe subscribes again
after a gap ([APP-1](bug-APP-1-presence-never-ready.md)), so this notice has its own frame kind and field, and the recipe ignores it.

**Elsewhere.** The notice was also missing if the topic had a new epoch, one window after a shard's re-creation, and in a resume between two successors whose record had expired meanwhile.
A resume that is not at the current retained message has only the shard's latest forgotten epoch to compare, so it can get a notice without having missed a message.

**Cost.** One byte per retained message in a snapshot, and one binary search per expired topic.
