# UNL-25c: after a stop of all nodes, a provisional cursor starts at the oldest message

- **State:** open
- **Test:** `TestProvisionalCursorStartsAtTheOldestMessageWithoutACommonClock` in `internal/gateway/mqtt`
- **Known issue:** If a shard was silent from a wildcard's SUBSCRIBE until its MQTT session's last save, and all nodes stop before the session resumes, it can also get that shard's messages from before the SUBSCRIBE.

What remains of [UNL-25b](bug-UNL-25b-wildcard-gets-earlier-messages.md). The test gives the next gateway another epoch of the cluster time, and no link to a recorded broker.

[No fix is possible](bug-PHO-13b-provisional-cursor-without-a-clock.md#no-complete-fix-is-possible): only wall clocks span the stop, and only the earliest start is sure to skip nothing.

**Final verdict.** The [agreed wall clock](../cluster-time.md#the-correction-of-an-epoch) does not change that. The cursor would have to be compared with messages' timestamps, each of which is from one gateway's clock, with any error.
A message that was acknowledged after the SUBACK and stamped by a slow clock would then be skipped without a notice, which is a loss where there is now only an earlier message.
Saving the cluster time with each shard's offsets would order them without wall clocks after a `hivelane shutdown`. It needs a new section in every file, and cannot cover a power cut, whose last seconds no file has.
