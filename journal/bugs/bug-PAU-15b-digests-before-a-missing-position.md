# PAU-15b: a topic with an older digest waits while the home has no leader

- **State:** open
- **Outcome:** not reached
- **Test:** `TestRetryContinuesWithoutItsHomeAfterTheReportOfARemovedWorker` in `internal/testing/sim`
- **Known issue:** If a worker returns from a pause of over 1.5 s and reports a success again, a retry or a backlog of that topic from before its return can wait while the group's home has no leader. That needs over 1,024 messages of the topic in between, or 16,384 on its shard, or the expiry of all of them.

This is the rest of [PAU-15](bug-PAU-15-late-report-and-a-home-without-a-leader.md). Only the first trigger was run, and the others follow from the code.

**Cause.** A digest does not tell its position. Unless the gateway finds it among the positions before a topic's next message, it must assume that it follows, and stores the topic's token before the delivery. That needs the home's leader.

**Two partial fixes.**

- The gateway searched only the consecutive positions before that message. It now tries 1,024 further ones (`TestGroupContinuesWithoutItsHomeAfterTheReportOfARemovedWorker`).
- After each report, the owner reads the end of the shard. A message beyond it follows every digest, so no message that is published after the report waits (`TestBusyTopicContinuesWithoutItsHomeAfterTheReportOfARemovedWorker`). That costs one log entry per report and shard.

**Rejected.** Each of these risks a wrong answer or costs every handover, to prevent a pause that needs a paused worker, a lost majority and a backlog together.

| Option | Why not |
|---|---|
| Deliver without the write | The next owner could pass a later message by its digest, and the topic would end with an older one. |
| Compare the message's timestamp with the report | A wrong clock would cause the same. |
| Read the shard's end at each grant instead | It costs a log entry per shard in every handover, and a backlog from before the grant still waits. |

**Left to try.** The report could carry each position. That changes the client protocol, the coordinator's results and the stored progress, and helps only rebuilt programs.
