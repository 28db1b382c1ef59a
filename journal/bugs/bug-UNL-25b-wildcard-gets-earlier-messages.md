# UNL-25b: a wildcard whose shard was silent at its SUBSCRIBE can get earlier messages

- **State:** fixed
- **Test:** `TestProvisionalCursorKeepsItsStartWithoutALinkToARecordedBroker` in `internal/gateway/mqtt`
- **Change:** A session record with a provisional cursor has one more clock reading, of node 0, which the previous release ignores.

The half of UNL-25 that [COG-11](bug-COG-11-seek-after-a-shutdown.md) had left, by an independent model reviewer.

**Cause.** The record had only the clocks of its shard's brokers. A gateway that reached none of them, as after a restart of each, could not tell the cursor's age, and started at the oldest message.

**Fix.** The record also has the cluster time, which outlasts any node. A gateway uses it if it has no recorded broker, and adds the uncertainty of its best link to the session's shard, since too low an age would skip messages.

**Cost.** 16 B in such a record. [UNL-25c](bug-UNL-25c-provisional-cursor-after-a-stop.md) has what remains.
