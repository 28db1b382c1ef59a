# CORE-8: an idle topic gets a new epoch beside a filter

- **State:** open
- **Test:** `TestFilterKeepsTheEpochOfAnIdleTopic` in `internal/testing/sim`
- **Known issue:** A topic that has had no message for a window gets a new epoch even if a filter subscription matches it. The filter misses nothing, but sees the sequence start again.

A lead of an independent model tester, reproduced in the simulator. G4 permits a new epoch only after a loss, or a window without messages and subscribers.

**Cause.** Only a subscription to the topic itself renews its record. A filter's cursor is an offset in the shard's log, so it needs no record and gets no notice.

No fix was built. If a filter renewed its matches, one lasting `trip/+` would keep the record of every trip for ever, and fill the brokers.
