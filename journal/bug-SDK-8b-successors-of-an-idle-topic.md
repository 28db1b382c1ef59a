# SDK-8b: `WithRetained` reports no expired successor of an idle topic

- **State:** open
- **Test:** `TestExpiredSuccessorOfAnIdleTopicIsAGap` in `internal/testing/sim`
- **Known issue:** If plain messages followed a retained one and the topic has since been idle for a whole window, a new `WithRetained` subscription gets the retained message and no notice for the others.

The rest of [SDK-8](bug-SDK-8-retained-successors.md), raised by an independent model reviewer and reproduced in the simulator. The omitted messages expired before the subscription began.

**Cause.** The shard forgets an idle topic's record, which is the only trace of those messages.

**Left to try.** The retained message could keep a flag when its topic's record goes. Every later subscription would then get the notice until that message is replaced, and the presence recipe
subscribes again after each one ([APP-1](bug-APP-1-presence-never-ready.md)). So the fix also needs a reason that tells this gap from one that a new subscription ends. It was not built.
