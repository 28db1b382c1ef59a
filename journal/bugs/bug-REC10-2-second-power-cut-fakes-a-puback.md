# REC10-2: after two power cuts in a row, a new MQTT publish got a successful PUBACK and was never stored

- **State:** fixed
- **Test:** `TestSessionThatIsInheritedTwiceTakesNoNewPublishForADuplicate` and `TestReconnectAfterTheInheritanceOfAnOldRecordCancelsADelayedWill` in `internal/gateway/mqtt`

An independent model tester killed all hosts twice, 1 to 4 s after a start, while persistent sessions published. Afterwards, 21 to 29 of 100 clients got a success for a new message, with the position of their message from between the cuts. 9bf675b9 has it too.

**Cause.** The claim of an inherited record skipped a constant number of counters. If the topic's shard was saved between the cuts and the session's shard was not, the second start inherited the same record and used the same counters, which the topic's shard took for repetitions.

**Fix.** The skip is 1,024 connections, and 16 more for each second from the record's last write to the start of the generation. Generations are Unix times that the catalog stores durably, so a later inheritance skips further. A session has 8 million ranges of counters, so the age counts modulo 2 hours, which leaves [REC10-2b](bug-REC10-2b-skip-repeats-after-two-hours.md). Wills and QoS 2 use the same counters.

**Rejected.**

- A new producer at every inheritance: QoS 2 repetitions could no longer use their counters, and the new connection would not fence the earlier one.
- A new producer once the ages have used half of the ranges, after 3 days. It was on main briefly. A will of another producer counts as that of an ended session, so after a single power cut, the reconnect of a long-idle client published its delayed will.
- A random skip: half of the second claims would have lower counters, and their publishes would fail for minutes.
- The distance between the generations of the record and the shard: it is the shard's uptime, and would exhaust the ranges at once.

**Limits.** The fix assumes that a session connects at most 16 times per second on average between the two starts. A first version counted a negative age as 0, so a writer whose clock was ahead brought the loss back. The age now has a lead of 10 minutes, and a negative one follows the same period.

**Elsewhere, by reading.** No other producer or counter is derived from an inherited record. The SDK and HTTP keys come from clients, notices draw a random producer, and a dead letter's is a hash of its message's position.

**Cost.** An inheritance uses up to 1.4% of a session's ranges instead of 0.01%. A session that outlives 72 losses beyond f can reach their end, and then starts anew.
