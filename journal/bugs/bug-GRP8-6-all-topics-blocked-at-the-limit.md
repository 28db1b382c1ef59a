# GRP8-6: at the limit of dead letters, valid messages expire if all topics are blocked

- **State:** fixed
- **Test:** `TestMessageBehindAFailingOneOutlastsTheLimitIfAllTopicsAreBlocked` in `internal/gateway/group`

An independent model tester filled a group's dead letters, and blocked each of its 20 topics with an invalid message. All 60 valid successors expired without a call.

**Cause.** [UNL-5b](bug-UNL-5b-messages-expire-at-the-dead-letter-limit.md)'s fix turned a message into a gap only after another had succeeded, to spare it in an outage. With all topics blocked, none can succeed.

**Fix.** Without such a success, the message becomes a gap once a further attempt would leave its successors less than the time for a reread: 15 s, or a tenth of the retention if that is less.

**Rejected.** Dropping the condition would take the last 45 s from each such message in an outage.

**Cost.** If the dead letters are at their limit and an outage lasts for nearly a whole window, a message with successors loses its attempts of those last 15 s.
