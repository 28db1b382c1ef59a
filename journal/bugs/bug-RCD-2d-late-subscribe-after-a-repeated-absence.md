# RCD-2d: a late SUBSCRIBE after a repeated Session Present = 0 repeats the retained message

- **State:** fixed
- **Test:** `TestPipelinedSubscribeConfirmsANewSession`, `TestRepeatedAbsenceIsAnEmptySession` in `internal/gateway/mqtt`
- **Symptom:** If a new session's connection breaks before its SUBACKs, and the next one waits over 1 s to subscribe after Session Present = 0, or only a later one with Session Present = 1 does, it already gets that subscription's messages. Its SUBSCRIBE then brings the retained message again, even with Retain Handling 1.

The rest of [RCD-2c](bug-RCD-2c-retained-after-a-repeated-absence.md), found while fixing it and reproduced in the simulator. An independent model tester's trace has the case with Session Present = 1.

Until its SUBSCRIBE, such a client sends the same packets as one that has subscribed once and will not again. Both alternatives lose a message:

- Without the timeout, the second client gets nothing.
- Without the repetition, a program that registers its handler with the SUBSCRIBE never sees the retained message.

## Fix

The argument assumed that the subscription must stay behind Session Present = 0. A SUBSCRIBE now confirms a new session, and an unconfirmed one keeps no subscription: see [mqtt-session-present](../mqtt-session-present.md).
