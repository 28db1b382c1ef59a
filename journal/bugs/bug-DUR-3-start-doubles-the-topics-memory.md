# DUR-3: a start after a shutdown doubles the memory of the topics

- **State:** fixed
- **Test:** `TestIdleTopicsNeedNoSecondRecordAfterARestart` and `TestInheritedHeadsAnswerAsTheRecordsOfVersion6` in `internal/broker/topic`, and `TestOfflineConsumersHaveMissedNothingAfterThreeWindowsAndTwoShutdowns` in `internal/testing/sim`
- **Change:** After `finalize`, an idle topic costs 50 to 85 bytes more after a start, instead of 203.

Two independent model testers found it; LIM-2 is the same bug. With 180,000 topics, the memory went from 54% to 82%, and every publish was refused. With 1.35 million, sessions and groups could not read before their messages expired.

**Cause.** The next generation created a whole record for each inherited topic, while the archive kept its own.

**Fix.** It keeps a [table of heads](../inherited-heads.md), and creates a record only when a topic is used again.

**Measured,** in one run each: 54% became 55%. With 1.35 million topics, 414 MB became 476 to 489 MB instead of 700 MB, and every consumer got its messages. With a million, 379 MB became 463 MB.

**Cost.** A topic that is used both before and after a stop still has two records for a window. While a shard has heads, each new topic costs one SHA-256 of its name. Before `finalize`, nothing changes.
