# RTY-1: a topic's reread gives a gap notice for handled messages of other topics

- **State:** open
- **Test:** `TestRetryGivesNoNoticeForHandledMessagesOfOtherTopics` in `internal/gateway/group`
- **Symptom:** A group gets an `expired` or `purged` notice, although it has handled every message. The shard's later messages wait for that notice.

Found by an independent model tester. A topic with two messages asked twice for a retry after 10 s. The 200 messages of other topics between them were handled,
and then removed by a retention rule of 5 s or by a purge. Both gave the notice, and the control did not (one run each).

**Cause.** A retry moves the shard's feed back. `ownedShard.receiveGap` makes a notice of every gap, also of one before the front, where only a blocked topic can lack a message.
A gap does not name its topics, and a strand knows only the end of its last message.

**Not fixed.** Dropping the gaps before the front would hide the loss of a blocked topic's own messages. A false notice is the smaller fault.

**To try.** Count the messages that pass a closed strand, and give the notice only if its reread finds fewer. The notice must still precede the topic's next message,
and the count must be part of the stored progress to survive a handover. Alternatively, read a blocked topic by its own back links, which should also fix [RTY-2](bug-RTY-2-reread-delays-other-topics.md).
