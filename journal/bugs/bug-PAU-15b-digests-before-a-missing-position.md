# PAU-15b: a topic with an older digest waits while the home has no leader

- **State:** open
- **Test:** `TestGroupContinuesWithoutItsHomeAfterTheReportOfARemovedWorker` in `internal/testing/sim`
- **Known issue:** If a group's home loses its majority within 30 s after a worker has returned from a pause of over 1.5 s, the topics whose successes it has reported again can wait until the home has a leader. So can those of a worker that has changed its gateway, if it has the previous release's SDK or their messages have all expired. In a group with a backlog or a failing topic, the 30 s last longer.

This is the rest of [PAU-15](bug-PAU-15-late-report-and-a-home-without-a-leader.md). Only the first trigger was run, and the others follow from the code.

**Cause.** A digest does not tell its position. Unless it directly precedes a topic's next message, the gateway must assume that it follows, and stores the topic's token before the delivery. That needs the home's leader. The digests stay until the shard's oldest cursor has passed them at a check, every 15 s.

Delivering without the write could hide a gap notice. A fix needs the position in the report, or a head of the shard that is known to be newer than the report.
