# Generation reset and the rebuilding of the catalog

These are correctness decisions, so the evidence is tests and counterexamples and not timings.

## When to fence a group

Fencing is permanent and can lose acknowledged messages, so it needs proof that the group is dead. It must also happen whenever
the group is dead, or the shard stays down.

| Rule | Verdict |
|---|---|
| Most of the catalog's target is gone | Wrong both ways. The group may not have adopted that target, or may be in a joint configuration whose old half is gone. |
| No survivor's latest configuration has a quorum | Safe, but can block forever: S1 has the old configuration, with a quorum, and S2 a longer log with a joint one, without. S2 refuses S1 its vote. |
| The same, or no leader for 10 s | Not a proof. A partition between two survivors would destroy a recoverable group. |
| No survivor is electable, given the configurations and the last log positions (chosen) | Exact. Reports carry the log position only while there is no leader, so steady reports do not change. |

`TestQuorumProofUsesConfigurationsAndLogs` has these cases. A group without a leader also gets no new target: its learners could
not catch up, and each would be one more member that must be fenced or declared lost.

The proof was first tried only while a gone member was on record. A review found that gone members can leave the record as
learners, on a leader's report from just before they became voters, after which the group was never fenced. It now always
runs. Worse, the proof could be wrong after one crash: a leader reported a finished change and was deleted, while the others'
latest reports still had the configuration that needed it, so a healthy group was fenced. One simulated run in 5,000, of kills,
pauses and drains with the production delays, showed it. The proof now needs reports from after the latest deletion too.

Stale reports could also delete the last copy of acknowledged messages: a member that had been cut off still looked complete while
it installed a snapshot. A report now counts only if it has the final configuration, and an unreachable member stays until a
majority is complete, not just one member.

A generation is a Unix second. The first one waits for the second after the process started, and a reset never runs ahead of the
clock, so a cluster that is erased and restarted within a second reuses none. That is up to 1 s of the start-up time.

## The loss of the catalog's majority

| Option | Verdict |
|---|---|
| `raft.RecoverCluster` on a surviving voter | It needs a restart, which loses that broker's replicas when they are most needed. The voter's log can also lack committed changes that brokers have acted on, so member IDs would be reused. |
| Rebuild online from the brokers' caches (chosen) | Every broker already holds the latest state that it has acted on. The highest version among the survivors covers everything that can matter. |

The rebuild starts a new epoch, which is the high 32 bits of versions and member IDs, so nothing is reused even if later changes
were forgotten. Every surviving broker first promises the epoch to one coordinator and stops accepting old states. Each handshake
carries the epoch, so old voters that return drop their logs at the first contact with any survivor.

If every process has stopped as well, no cache remains. Each broker therefore saves the broker list and the highest generation,
but not the members: those are all gone in that case, and saving them would cost every broker an encoding per change.

hashicorp/raft does not check whom a message is addressed to, so a broker restarted with an empty directory on the same address
would vote as its predecessor. Raft addresses are therefore directory IDs, checked in a handshake and resolved at each dial. That
also lets the whole cluster restart on new addresses.

`recover` does not rebuild the catalog unless `--catalog` is given. On the minority side of a partition, status looks the same
as after a real loss, and the extra refusal is the last guard against creating a second cluster.

## Repair time

`python3 journal/experiments/repair_time.py bin/hivelane`: five brokers with 1 GB retained each, under 2,000 publishes/s, on a
shared and busy 32-core VM. Seconds after SIGKILL, for three crashes in one run, none of the catalog's leader:

| Marked down | All 614 groups have a new voter (upper bound) | All messages copied |
|---|---|---|
| 3.34 | 3.67 | 6.61 |
| 3.29 | 3.66 | 7.15 |
| 4.03 | 4.47 | 8.82 |

Voting redundancy returns about 0.4 s after the detection, against a target of 10 s, because a member votes before it copies the
messages. The rest is the repair delay, 4 s from the last heartbeat. The checker passed and the longest pause was 146 ms. The
latency target during a repair was not shown: p99 was 43 ms over the run, on a host with more runnable threads than cores.

## Faults that the random tests could not show

They heal every fault before checking liveness, and seldom fill the memory. A review added these as scenarios; each failed at first.

| Case | What happened | Fix |
|---|---|---|
| A broker reaches the catalog but not a peer, for good | Its groups stayed under-replicated | Reports list missing links, and the controller takes a greedy vertex cover of them. Judging by the replicas' state was rejected: that evidence vanishes with the replicas, so the broker would return and fail in a cycle |
| A full cluster loses a broker | Backfill took the whole reserve, so not even a resume within the window was served | Backfill pauses at 92% |
| Retained messages alone reach the limit | The publish that removes one was refused too, for good | It is exempt |

## On real processes

A throwaway script ran random kills, restarts, SIGTERMs, pauses and drains with no limit of f, for two minutes each on 3, 5 and 7
brokers (the last with f = 2), under `hivelane verify --server --permit-loss`. After each of the 29 rounds it restored the
processes. Every time the cluster was healthy within 2.2 s with no operator, and the checker found no loss without a gap notice.

## When a shard may be re-created

The shard refuses publishes, and its survivors keep serving what they know to be committed. It is re-created under a new
**generation** only when none of its old members can ever commit again. Each must be one of these:

- **Gone:** a newer process holds the lock on its data directory.
- **Lost:** an operator has said so with `hivelane recover`.
- **Fenced:** it is running and has promised to refuse the old generation. The catalog asks for this only when the survivors'
  logs and configurations prove that none of them can be elected.
