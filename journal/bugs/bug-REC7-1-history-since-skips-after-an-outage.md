# REC7-1: after a short outage, a history with `since` omitted messages

- **State:** fixed
- **Test:** `TestHistorySkipsNoMessageBeforeAHeldOne` in `internal/broker/topic`

Found by an independent model tester's record. Gateways stamp a publish when it arrives, and hold it for up to 3 s while its shard has no leader. So timestamps were out of order
by more than the 2 s that the binary search allowed for, and it skipped newer messages before a held one. A skew of the gateways' clocks did the same (UNL-23).

The search now also skips only messages that were appended before that time, by the log time, which is in order. A larger bound would only have moved the limit. The gateway
reads and discards up to 1% of the window more.
