# LED10-3: a group's notice of a message's own expiry can be late or lost

- **State:** open
- **Outcome:** not reached
- **Test:** `TestExpiryNoticeOfAGroupPrecedesLaterMessagesAcrossAHandover` and `TestUnacknowledgedExpiryNoticeOfAGroupIsRepeated` in `internal/gateway/mqtt`
- **Known issue:** If an MQTT group member with positions drops a message that has passed its Message Expiry Interval, its `expired` notice can follow later messages that another member gets after a handover. The notice is lost if that connection ends first. No unexpired message is lost, and `hivelane groups` and an alert report the drop.

An independent model tester saw the late notice in three records of a group with SDK and MQTT members. The tests show it with two MQTT members, about 80 ms after the later message, and also show the loss. The records were not traced, so they may have a further cause.

**Cause.** The group finishes an expired message at once, so that a run of them has one notice and holds up no topic ([slow links](../slow-links.md)). That notice belongs to the connection, which sends it before its own next delivery or after 100 ms. Neither a handover nor a close waits for it.

No fix was tried. To send the notice at a recall would narrow the first case and leave the second. A complete fix must keep the run in the group's state until its PUBACK, without holding up its topics, and so changes the group's record.
