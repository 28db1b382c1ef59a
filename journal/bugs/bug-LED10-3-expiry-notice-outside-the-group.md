# LED10-3: a group's notice of a message's own expiry can be late or lost

- **State:** fixed
- **Test:** `TestExpiryNoticeOfAGroupPrecedesLaterMessagesAcrossAHandover`, `TestUnacknowledgedExpiryNoticeOfAGroupIsRepeated` and `TestEachExpiredMessageOfAGroupHasANoticeUnderCrashes` in `internal/gateway/mqtt`

An independent model tester saw the late notice in three records of a group with SDK and MQTT members. The tests showed it with two MQTT members, about 80 ms after the later message, and also showed the loss. The records were not traced, so they may have a further cause.

**Cause.** The group finished an expired message at once, so that a run of them had one notice and held up no topic ([slow links](../slow-links.md)). That notice belonged to the connection, which sent it before its own next delivery or after 100 ms. Neither a handover nor a close waited for it.

**Fix.** For a member with positions, an expired message stays a pending delivery (`group.Withheld`) until the PUBACK of its notice, or that of the successor of a notice at QoS 0. A handover waits for it like for any other. After a close, the next member reads the message again and finds it expired. It takes no credit, so a run still has one notice, and the next message follows at once. Only the last message of each topic in a run stays pending, so a crash repeats one per topic.

The first guess was that a fix has to store the run in the group's record. It does not, since the topic's cursor precedes the message. No format changes.

**Options that were not built.** An ordinary delivery for each notice would undo the merging for slow links. The stored `IsGapPending` would give the wrong reason, and end the session of a next member without positions.

**Cost.**

- A notice can be repeated, and a member that does not acknowledge one times out.
- A handover can wait 100 ms longer, for the notice.
- If a member crashes with a later message of the topic in flight behind an unacknowledged notice, the expired message has a failed attempt. At the group's last attempt it can become a dead letter.
- A retry that has expired takes credit like any retry, so it can wait 100 ms for its notice.
- After a close, a next member without positions drops the message without a notice, and an SDK member receives it, as each does with any expired message. `hivelane groups` counts a drop for each member that makes it.

The simulator's group scenarios publish no message with an expiry, so they show only that other deliveries are unchanged.
