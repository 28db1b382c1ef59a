# VSD-1: `WithRetained` drops a successor that has a Message Expiry Interval

- **State:** fixed
- **Test:** `TestMessageExpiryOmitsNoSuccessorOfARetainedMessage` in `internal/testing/sim`
- **Change:** `WithRetained` delivers the messages after a retained one whatever their Message Expiry Interval. No release had this bug.

It was found by an independent model tester: a retained message, one with an interval of 1 s, and a third gave the sequences 1 and 3, with no notice.

**Cause.** The fix of [REC-6](bug-REC-6-expired-retained.md) omitted every expired message with an empty span. The successors of [SDK-8](bug-SDK-8-retained-successors.md) have one too.

**Fix.** The check is now where the pages are delivered, and applies only to a topic's first message. The retain flag would not do, since it does not say which message a page started with.

**Scripts.** The tester's case `expired_successor` and its control exit with 0, as does `retained_outlives_expiry.py`.
