# ADM-11b: some messages still outlive their retention rule after an outage

- **State:** fixed
- **Symptom:** Before `finalize`, a message outlives its retention rule by the time for which its shard had no leader. Afterwards it stays for 5 s after the outage, and longer only if the leader got it after the outage, or has just started or missed a change of the rules.

What remains of [ADM-11](bug-ADM-11-rule-waits-during-an-outage.md). The test covers only the first case. The second probably explains the three late messages of one run there; that was not confirmed.

| Case | Why it remains (reasoned) |
|---|---|
| Before `finalize` | A replica of 8b2de0e would not apply the command, and so diverge. |
| The leader applied the message late | It has no proof of a greater age but the wall clock, whose steps must remove nothing (G1). |
| Its broker has known the rule for less than the rule's time | Messages from before a rule count as published with it. |
| All 256 unset rules ended within 4% of a window before the outage | The window expires in such steps, so a new rule still waits if messages followed the outage. |

**Untried.** A follower that knows better could propose the command in the second and third case.

**Closed.** The release after d4d5e483 enters only a cluster that is finalized at peer protocol 5, so no node of 8b2de0e and no shard of version 4 takes part. The other cases only keep a message longer, which the guarantees permit: a rule is a lower bound.
