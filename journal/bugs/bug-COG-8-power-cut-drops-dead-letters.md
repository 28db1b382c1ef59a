# COG-8: after a power cut, a saved message is neither delivered nor a dead letter

- **State:** fixed
- **Test:** `TestPowerCutLeavesEachSavedMessageDeliveredOrADeadLetter` in `internal/testing/sim`

An independent model tester let eight groups give up messages that were over 20 s old, with `--save all`, and killed all hosts. Up to 50 of 1,000 messages per group were neither delivered nor dead letters.

**Cause.** The dead letter is on the message's shard, and the cursor on the group's home. Their files have different ages.

**Fix.** From peer protocol 7, the progress lists each dead letter for 20 s. An owner that finds another generation of the shard reads the message and adds it again. See [dead letters](../dead-letters.md#two-logs).

**Cost.** 85 bytes in the shard's reports for 20 s, and one log entry per 5 s and shard meanwhile. A group gives up at most 2,048 messages per shard and 32,768 per member in 20 to 25 s, and further ones wait.
