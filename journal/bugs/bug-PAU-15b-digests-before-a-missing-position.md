# PAU-15b: a topic with an older digest waits while the home has no leader

- **State:** open
- **Test:** `TestBusyTopicContinuesWithoutItsHomeAfterTheReportOfARemovedWorker` in `internal/testing/sim`
- **Known issue:** If a group's home loses its majority within 30 s after a worker has returned from a pause of over 1.5 s, a topic whose successes it has reported again can wait until the home has a leader. That needs over 1,024 later messages of the topic, or 16,384 on its shard, or the expiry of all its messages. In a group with a backlog or a failing topic, the 30 s last longer.

This is the rest of [PAU-15](bug-PAU-15-late-report-and-a-home-without-a-leader.md). Only the first trigger was run, and the others follow from the code.

**Cause.** A digest does not tell its position. Unless the gateway finds it among the positions before a topic's next message, it must assume that it follows, and stores the topic's token before the delivery. That needs the home's leader. The digests stay until the shard's oldest cursor has passed them at a check, every 15 s.

**Partial fix.** The gateway searched only the consecutive positions before that message, so one message that another member had handled in between was enough. It now tries 1,024 further ones (`TestGroupContinuesWithoutItsHomeAfterTheReportOfARemovedWorker`).

**Rejected.** A message whose timestamp follows the report cannot precede a reported one. That would let a wrong clock cause a wrong answer, to prevent a pause.

Delivering without the write could hide a gap notice. A fix needs the position in the report, or a head of the shard that is known to be newer than the report.
