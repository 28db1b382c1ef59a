# RTY-3d: a removed worker's late call ended a topic with an older message

- **State:** fixed
- **Test:** `TestLateCallOfARemovedWorkerPassesNoMessageAfterARepeatedOne` in `internal/testing/sim`, `TestUnkeyedReportPassesNoMessageAfterARepeatedOne` in `internal/gateway/group`
- **Symptom:** A call outlasts its gateway, and the group removes its worker. Another member repeats the topic's message `a`. The first worker then reports its success with `b`, which is passed, so the topic ends with `a`.

It was found by checking the first invariant of [RTY-3c](bug-RTY-3c-second-failure-drops-reported-successes.md#the-fix), which knows nothing of the deliveries before a report has named their topic. The simulator confirmed it in 6 of 6 seeds.

**Cause.** A removed worker omitted all but a topic's first unconfirmed success, but not in the calls that were still running. The released SDK omits nothing.

| Reporter | Fix |
|---|---|
| The SDK | The rule now covers running calls. It also applies after a call's timeout, and once the worker has given up its shards to wait for its calls |
| The released SDK | Its report counts if its calls have held the shard since their token, which the coordinator checks. Otherwise it counts only for topics that still wait for the interrupted call. An owner stores the end of that wait before it repeats a message, which costs that topic one round trip |

The SDK used to infer its removal from its oldest shard's tenure. A worker that leaves, or has no shard, would then repeat its batches in a deploy. So the coordinator now stores when each membership has started.

| Rejected for the released SDK | Why |
|---|---|
| Only reports for an interrupted call (built first) | A report can overtake the stopping gateway's last heartbeat. `TestLateAcknowledgmentWaitsForTheStoppingGatewaysWrite` failed |
| Only reports of a worker that has held the shard | A gateway that runs out of `--shutdown-timeout` removes the member, and delays its topics instead |
