# CORE-8: an idle topic gets a new epoch beside a filter

- **State:** fixed
- **Test:** `TestFilterKeepsTheEpochOfAnIdleTopic` in `internal/testing/sim`
- **Change:** A filter or a group keeps the epochs of up to 128 idle topics per shard. Each costs a log entry per tenth of the window, and together at most 1/64 of `--memory-limit`.

A lead of an independent model tester, reproduced in the simulator. G4 permits a new epoch only after a loss, or a window without messages and subscribers.

**Cause.** Only a subscription to the topic itself renewed its record. A filter's cursor is an offset in the shard's log, so it needs no record and gets no notice.

**Fix.** A replica with a filter feed visits its topics in the background, and touches the idle matches (`broker/filter_renewal.go`). No format changes. [CORE-8b](bug-CORE-8b-many-idle-topics-of-a-filter.md) has the topics beyond the limit.
