# VGR-6: a message that is removed during an interrupted call gives a false gap notice

- **State:** fixed
- **Test:** `TestLateAcknowledgmentCoversARemovedMessage` in `internal/gateway/group`
- **Change:** A group gets no gap notice for a message that expired or was purged during a call that outlasted its gateway and was then reported. It costs one hash per delivery.

The rest of [K18](bug-K18-drain-timeout-repeats-call.md), found by an independent model tester. The call's 20 other messages were repeated too.

**Cause.** The next holder compared the report with the messages that it read, and a removed one cannot be read. The notice also discarded the report.

**Fix.** The stopping gateway stores the cursor after the call and the sum of its digests. If the report has that sum, the holder moves to that cursor without a read. The SDK returns its other deliveries at the drain's recall, so its report has it.
Any other report is still compared message by message, and outlasts a notice. A count instead of the sum would let the report of an earlier call skip messages (`TestLateAcknowledgmentOfAnEarlierCallPassesNoMessage`).
