# A coordinator for consumer groups, and order per topic

## Problem

A group had a lease record on each of the 1,024 shards, and a call blocked its whole shard. A stress test and a trial as a dispatch service showed what that costs:

- A member that reconnected read and wrote a lease for each of its shards. With 200 groups, the kill of one node paused them for 6 to 12 s.
- With 200 trips/s and calls of 5 s, 72% of the trips waited for an unrelated one. No number of workers helped.
- Liveness belonged to the gateway, so one timeout had to cover both a dead worker and a paused gateway ([K51](bugs/bug-K51-dead-gateway-holds-leases.md)).

## Decision

One shard, the group's home, applies its joins, heartbeats and leaves, and stores its progress. `internal/broker/coordinator/doc.go` has the states and the invariants.

| Question | Choice | Rejected |
|---|---|---|
| Where is the progress? | In the home, as part of each heartbeat | On the data shards: up to 246,000 entries/s for 120 groups, and no atomic handover, seek or conversion |
| How is the state stored? | As its own section of the shard | As the value of a keyed record, which needs no snapshot code. Each heartbeat would then decode and encode 1,024 shards; not built |
| What if a heartbeat is lost? | Each carries all that is unconfirmed, and asks for all after a revision | Repeating commands in order, which stalls behind one that was sent to a dead leader |
| When does a member time out? | By a clock of the group, to which the time between two commands adds at most 0.5 s | Log time, which counts the detection of a dead leader, and an outage of the gateways' links, against every member |
| How does a member hear of a change? | The gateway that caused it publishes the affected workers' IDs | Only by its next heartbeat: up to 250 ms in each step of a handover. Waking all members costs the square of their number in a deploy |
| How is a blocked topic read again? | The shard's one feed moves back, and then forward again | A feed per topic, of which a handover would open thousands. Keeping its messages in the gateway has no bound |
| What names a topic? | A hash. Two topics with one hash are ordered together, which is safe | Its name, of up to 1 KiB in each heartbeat |
| What of a call that outlasts its shard's move? | Its owner lists it. The next owner waits for that topic alone, and gets the result through the coordinator | Waiting for the shard's calls: at 200 trips/s and 5 s, most moved shards would pause |
| What of the leases before `finalize`? | Queues, turns, failures and dead letters work on a *strand*, which is a topic or else a lease's whole shard | A frozen copy of the package, with about 1,800 lines twice |

A group is created, or converted from its leases, by reading all shards and then storing one command. The reads change nothing, so a fault at any step only repeats them.

## Wrong guesses

- **One token across a worker's joins.** It seemed right that a gateway's death changes nothing. But `verify` accepts a repeated message only under a new token, and so may a user's check. Each attachment now gets new tokens, and a separate tenure tells the assignment handler that the shard has stayed.
- **A sticky assignment.** A joining member always got the last shards of the others. A broken worker that crashed and restarted thereby kept taking the same shards, and one message took 1.74 s where the simulator allows 1.5 s. The choice now rotates, and shards with blocked topics move last.
- **Repeating a join until it is answered.** A late copy could add a member again after its timeout, without the shards that its gateway had been granted. One join is in flight now, each with a new ID. This was found by reading, not by a test.
- **Merging a shard's gaps by their reason.** With notices in a strand of their own, two losses with a message between them became one notice before that message.
- **Credit as a count of messages.** Eight deliveries of three topics filled it, and the fourth call of a worker stayed idle. A free call now always gets a topic.

## Costs and what was not built

- A home that is lost without a survivor takes the progress of all shards with it, so its groups repeat the retention window after a notice. Before, a lost shard repeated only itself. Running members could restore their own shards.
- An idle member costs four log entries per second, where an idle group cost almost none.
- A group is evicted only once its messages have expired. Before, a shard kept the cursor of an evicted lease in 20 bytes.
- Checkpoints still have a record on each shard. They have no members, so a failover costs them no lease.
- A blocked topic is read again by a scan of its shard's filter from its first unfinished message, not by the topic's back links.
- The standby connection only keeps the member alive. Taking it as the next connection would save the handshake too.
