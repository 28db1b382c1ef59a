# K9e: beyond f, the loss of a topic's only retained message had no notice

- **State:** fixed
- **Test:** `TestLossOfATopicsOnlyRetainedMessageIsReported` in `internal/gateway/mqtt`

What remained of [K9](bug-K9-state-reverts-beyond-f.md), whose mark needs a message to carry it. A model reviewer listed its other forms as UNL-26, a second conditional writer that wins unmarked, and UNL-11.

**Cause.** The new generation has the same state whether a topic had a retained message or never existed. No write can end a notice for all topics, so the bug had been judged unfixable. But groups and idempotency keys already had timed notices for the same loss.

**Fix.** For 7 days after a loss, the broker marks these results after `Apply`: a read without a message, a page of a wildcard, and a conditional publish that has succeeded against an absence or a message from before the loss. A removal since the loss ends a topic's mark while its tombstone lasts.
The SDK, HTTP, the command line and MQTT 5 pass the mark on. `TestConditionThatALossMayHaveDecidedIsMarked` has the second writer.

**Not changed.** The loss itself, and so the second winner and a key's second position, cannot be prevented beyond f. An unapplied successor, the case of UNL-11, follows a retained message that has K9's mark. [K9f](bug-K9f-lost-retained-message-without-positions.md) has the clients that cannot be told.

**Cost.** Needless marks for a week: each `ReadRetained` of a wildcard returns a gap with its messages, and each subscription that asks for retained messages can get one notice.

`TestRolledBackCatalogIsReportedAndRebuiltFromTheSurvivor` met this case by accident in 2 of 12 runs on starved CPUs: it isolated its survivor about 20 ms after the publish, whose acknowledgment needs only the two other brokers.
With a trial wait of 1 s, none of 30 runs did. That test and `TestPurgeHoldsWhenTheOnlySurvivorHasMissedIt` now wait until the survivor has applied the message.
