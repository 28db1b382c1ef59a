# REC10-2: after two power cuts in a row, a new MQTT publish got a successful PUBACK and was never stored

- **State:** fixed
- **Test:** `TestSessionThatIsInheritedTwiceTakesNoNewPublishForADuplicate` and `TestSessionWithExhaustedCountersKeepsItsBacklogAtAnInheritance` in `internal/gateway/mqtt`

An independent model tester killed all hosts twice, 1 to 4 s after a start, while persistent sessions published. Afterwards, 21 to 29 of 100 clients got a success for a new message, with the position of their message from between the cuts. 9bf675b9 has it too.

**Cause.** The claim of an inherited record skipped a constant number of counters. If the topic's shard was saved between the cuts and the session's shard was not, the second start inherited the same record and used the same counters, which the topic's shard took for repetitions.

**Fix.** The skip is 1,024 connections, and 16 more for each second from the record's last write to the start of the generation. Generations are Unix times that the catalog stores durably, so a later inheritance skips further. Once half of a producer's 8 million ranges would be used, which takes 3 days of such ages in sum, the session continues with a new producer.

**Rejected.**

- A new producer at every inheritance: QoS 2 repetitions could no longer use their counters, and the new connection would not fence the earlier one.
- A random skip: half of the second claims would have lower counters, and their publishes would fail for minutes.
- The distance between the generations of the record and the shard: it is the shard's uptime, and would exhaust the ranges at once.

**Limits.** The fix assumes that a session connects at most 16 times per second on average between the two starts, and that the clock of the record's writer was not ahead of the catalog's by more than the time until the first start.

**Cost.** At the one inheritance that changes the producer, the session drops its QoS 2 receipts, so a repeated publish can be stored twice. The new connection also does not fence an earlier one in a paused gateway then.
