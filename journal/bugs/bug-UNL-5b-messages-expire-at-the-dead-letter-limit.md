# UNL-5b: at the limit of dead letters, the messages behind a failing one expire

- **State:** fixed
- **Test:** `TestMessageBehindAFailingOneOutlastsTheLimitOfDeadLetters`, `TestMessageBehindADeadLetterOutlastsARefusedNotification` and `TestFailingMessageWithoutASuccessorWaitsForRoomUntilItExpires` in `internal/gateway/group`

What remained of [UNL-5](bug-UNL-5-redelivered-dead-letters-expire.md), by an independent model reviewer.

**Cause.** A failing message that had no room as a dead letter blocked its topic until it expired, and the messages just behind it expired with it. A refused notification had the same effect.

**Fix.** When such a message reaches the age at which it must be given up, and later ones wait for it, it becomes a gap. The cursor passes it only with the acknowledgment of that notice, so a crash repeats the decision.
If only its notification is refused, the stored dead letter is passed without one.

An earlier note here said that a fix must give up the topic's order or its publishes. It overlooked that the failing message is lost anyway at the end of its window.

**Cost.** That message gets its notice 45 s early with the defaults, so an operator has that much less time to make room. It keeps waiting if it has no successor. [GRP8-6](bug-GRP8-6-all-topics-blocked-at-the-limit.md) has the case in which no other message succeeds.

The first test is changed: its messages now have timestamps, as all do that pass ingress. Without one, a message has no known expiry.
It also had other successes throughout, which the earlier test lacked. `TestMessageBehindAFailingOneOutlastsTheLimitInAQuietGroup` restores that case.
