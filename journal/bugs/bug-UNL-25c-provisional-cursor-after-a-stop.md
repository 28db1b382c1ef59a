# UNL-25c: after a stop of all nodes, a provisional cursor starts at the oldest message

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestProvisionalCursorStartsAtTheOldestMessageWithoutACommonClock` in `internal/gateway/mqtt`
- **Known issue:** If a shard was silent from a wildcard's SUBSCRIBE until its MQTT session's last save, and all nodes stop before the session resumes, it can also get that shard's messages from before the SUBSCRIBE.

What remains of [UNL-25b](bug-UNL-25b-wildcard-gets-earlier-messages.md). The test gives the next gateway another epoch of the cluster time, and no link to a recorded broker.

## Attempt

Across epochs, `findClusterTimeBound` took the cursor's age from the [agreed wall clock](../cluster-time.md#the-correction-of-an-epoch). The bug's test then passes.
`TestProvisionalCursorSkipsNothingInAnEpochWithSlowWallClocks` begins the new epoch with all wall clocks 10 s behind, and fails: the session skips a message that was acknowledged after its SUBACK, without a notice.
That is a loss where there is now only an earlier message, so the attempt was dropped.

## Why no choice of a clock helps

Take two histories with a stop of all nodes. In the first, the silent shard stores a message 5 s before the SUBSCRIBE, and all wall clocks are right.
In the second it stores it 5 s after the SUBACK, and the clocks that stamp it are 10 s behind. The record and the message's timestamp are the same in both.
The second requires the delivery, so the first has it too. [PHO-13b](bug-PHO-13b-provisional-cursor-without-a-clock.md#no-complete-fix-is-possible) has the same argument for any node's clock.

Saving the cluster time with each shard's offsets would limit the earlier messages to that clock's error, but not exclude them. It needs a new section in every saved file, and was not built.
