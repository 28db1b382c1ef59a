# RTY-1: a topic's reread gives a gap notice for handled messages of other topics

- **State:** fixed
- **Test:** `TestRetryGivesNoNoticeForHandledMessagesOfOtherTopics` in `internal/gateway/group`
- **Symptom:** A group gets an `expired` or `purged` notice, although it has handled every message. The shard's later messages wait for that notice.

Found by an independent model tester. A topic with two messages asked twice for a retry after 10 s. The 200 messages of other topics between them were handled,
and then removed by a retention rule of 5 s or by a purge. Both gave the notice, and the control did not (one run each).

**Cause.** A retry moved the shard's feed back. `ownedShard.receiveGap` made a notice of every gap, also of one before the front, where only a blocked topic can lack a message.
A gap does not name its topics, and a strand knows only the end of its last message.

**Fix.** A blocked topic is read by scans of its own key, so the broker reports only that topic's gaps ([design](../group-coordinator.md#reading-a-blocked-topic)).
`TestLossOfABlockedTopicGetsItsNoticeBeforeItsNextMessage` has a real loss, also across a handover.
