# SIM10-4: a paused MQTT member's crash makes dead letters of valid messages under a short retention

- **State:** open
- **Outcome:** not reached
- **Test:** `TestCrashOfAPausedMemberMakesNoDeadLetter` in `internal/testing/sim`
- **Known issue:** If an MQTT member of a group is silent for about half of a topic's retention and then crashes, its valid messages become dead letters without an attempt on another member. It was seen with retentions of 1 and 4 s. Redeliver them, or use a longer retention.

Found by the simulator, at seeds 20818, 21646 and 22904 of `TestGroupsWithMQTTMembersUnderFaults`, among 3,000 new ones. Each message was stored as a dead letter with one attempt, although no handler had received it. Nothing was lost.
The checker reports it as a wrong order, since it excuses a dead letter only from half of the retention on, and these came 22 to 123 ms earlier. So it does not count the later ones.

**Cause.** It is what remains of [GRP9-3](bug-GRP9-3-pause-counts-as-a-long-call.md). A failed message is given up once its retention has only the time for an attempt as long as its last, plus a tenth (`computeTimeToGiveUp` in `gateway/group/retention.go`).
`measureAttempt` subtracts the worker's silence from a first crash, but only a `TopicWorker` measures that. For an MQTT member, the whole time since the delivery counts as a call.
At seed 21646, a member was killed 1.88 s after the delivery, so the margin was 2.28 s with 2.12 s left.

**Proposed fix.** Let an MQTT connection report the time since its last received packet as its silence. A worker that crashes in a long call also sends nothing, so its message would get a second attempt and could expire with a gap notice, which is the cost that GRP9-3 has accepted for a frozen worker.
It was not tried, since the release's code was frozen.
