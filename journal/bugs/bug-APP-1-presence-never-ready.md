# APP-1: after a re-creation, every new `WithRetained` subscription gets a `lost` gap

- **State:** fixed
- **Test:** `TestInheritedRetainedMessageWithoutASuccessorNeedsNoNewSubscription` in `internal/testing/sim`
- **Change:** After a shard's re-creation, `WithRetained` reports a loss only for a retained message that had a successor on the survivor or has had one since. No release had this bug.

It was found by an independent model tester. The presence recipe subscribes again after a gap, and 80 of 80 subscriptions got one, although no topic had ever had a successor.

**Cause.** The fix of [SDK-8](bug-SDK-8-retained-successors.md) assumed a lost successor for every inherited retained message, for a whole window.

**Fix.** The inheritance says whether the message was the last of its topic, and a snapshot keeps that in one byte per retained message.

**Limit.** A successor that the survivor had not applied gives a later subscription no notice until the topic has another, like a retained message in that case ([K9](bug-K9-state-reverts-beyond-f.md)). A subscription from before the loss still gets one from its cursor.

**Scripts.** `presence_never_ready.py` and its control exit with 0.
