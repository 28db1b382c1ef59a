# GRP7-6c: an old timestamp made a failed message a dead letter early, or let it expire

- **State:** fixed
- **Test:** `TestOldTimestampDoesNotDecideWhenAFailedMessageIsGivenUp` in `internal/gateway/group`

A part of [GRP7-6b](bug-GRP7-6b-group-without-members.md), found by reading. With a timestamp older than the window, the message expired without a dead letter. The test then showed that half of that age gave it up half a window early.

**Cause.** The gateway took the age from the timestamp. That includes the shard's outages, which the window does not count, and the error of the publishing gateway's clock.

**Fix.** A live replica answers the reread with the age in log time, if that is less, in the field that a shutdown's archive already used.

**Cost.** A broker decodes one more message for each reread of a topic. That age is an upper bound, so the message is given up as much as 4% of the window earlier.
