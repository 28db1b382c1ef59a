# SDK-9: an interrupted `ReadRetained` looked complete

- **State:** fixed
- **Test:** `TestInterruptedReadOfRetainedMessagesIsNoGapError` in `client`
- **Change:** If a gap interrupts `ReadRetained`, its error is no `*GapError`.

Never released. Found by an independent model tester: in 1 of 7 kills of all hosts in its [records](../release-record.md), a read that began during the outage returned no messages and a `lost` gap, although all 16 retained messages had survived.

**Cause.** Any gap ended the read, which returned it wrapped, without messages. That was unambiguous until a `*GapError` came to mean "these are all messages, and some may be stale".
A program that followed the manual then took the empty result for the whole state.

**Fix.** The error of an interrupted read names the gap's reason, but does not wrap the gap. The read is not repeated by itself.
