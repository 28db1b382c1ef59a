# When a repair starts, and where it has room

## Congestion is not a failure

On 24 overloaded machines the catalog marked live brokers down, and 346 or more shards became under-replicated. Late reports and closed sessions look like
a crash after 4 s or a partition after 2 s. The catalog now waits 30 s for a broker to which most other machines had a session in the last 2 s.

- The present sessions alone are not enough evidence, since congested ones close and reopen. A memory of 2 s covers that, and still lets the repair
  of a paused broker start after 4 s.
- Only brokers' sessions count. `HeardBrokers` includes those of gateways, which would protect a broker that no other broker can reach.
- The cost: one broken link is one of its groups' f failures for 30 s instead of 2 s.

## A repair refused every publish

The placement ignored memory, a backfill copied up to 92% of the limit, and the fullest member refuses for its group from 80%. Refusals of 200
publishes on different topics, 15 s after the event, on real processes (one run each):

| Hosts of 2 nodes | Event | 4feb343 | Now |
|---|---|---|---|
| 3, at 52% | One node is stopped | 200 | 0 |
| 4, at 66 to 68% | One host is killed | 200 | 0 |
| 3, two at 57% | The third returns with 40% of their memory | 200 | 0 |

| Option | Why not |
|---|---|
| One full replica does not refuse | Nothing bounds its memory. Two such brokers are killed, and their groups lose acknowledged messages. |
| Stop only the backfill earlier | Live appends fill the new replica within one window. |
| Place up to 80% | A principal that holds most of a broker is refused from 70%, and a deployment can have just one. The limit is 68%, where the alert fires. |
| Apply 68% to a restarted broker too | A cluster above that level could not be upgraded. |
| Always give a restarted broker its replicas | The third row fails. It gets all of them up to 83%, and otherwise what fits in 68%. |
| `safe-to-stop` says no without room | Four hosts at 61% could not be restarted, while three hosts, which can never repair, could. It warns. |

A shard's size is its tables and its charges, not the length of its stream, most of which a retention rule can have erased. The sizes are a separate list in
each report, since replicas are sent only when they change. Nothing was added to the catalog's state, so no finalization is needed. A shard that no
upgraded broker holds has size 0, and is placed as before.

The first version still failed the third row, with 101 refusals: the catalog plans between a broker's registration and its first report, when its limit is unknown. Those shards now wait for the report.

## The simulator's failing seeds

| Seed at 4feb343 | Cause | Fix |
|---|---|---|
| 941 | A client at its share was refused a new subscription, as documented. The checker accepted only the refusal for a full broker. | The checker |
| 3935, 8004975 | A broker that is alone on its host holds twice the replicas of the others. It left a runaway's excess out of its announced use, down to exactly the level at which a leader admits everyone. The other leaders filled it to 125% of its limit in 3935. | It announces at least 31/32 of the clients' part, at which only light clients are admitted, and counts the messages that it has yet to copy |
| 2815 | The same broker restarted with more replicas than it can hold. | The placement. The checker demanded a repair without the memory for it; it now checks that light clients are served, adds brokers, and then demands it |

With these, the runaway seeds again include brokers that never return. 4 of 300 further runaway seeds on hosts then failed. In the one traced, the small broker was
*paused* while the others were filled, so it kept its members. A scenario of that kind took it to 139% through snapshots of topic records.

- Leaders could refuse for an absent member, from its last credit or its replica count. With uneven shards that refuses publishes during a tolerated fault.
- Kept: a broker discards snapshots from 94% on. Such a replica counts as failed and serves no feed, and its leader tries again every 5 s.

[K26](bugs/bug-K26-small-broker-falls-behind.md) later added the refusal, from the sizes of the shards. Until then, that broker was above 80%, so its shards refused publishes until an expiry, a purge or its restart, unless one principal held the excess.
The catalog has no way to take a replica from a live broker without a replacement.

## A failure beside a voter without memory

Seed 5075055 ([verification.md](verification.md)): one voter discards its snapshots, and another restarts. The restarted broker's learner catches up, but its
promotion must commit on a majority of the old voters, of which one is dead and one stores nothing.

| Option | Verdict |
|---|---|
| Accept the snapshot in that case | Measured earlier: 103 to 122% of the memory limit |
| Remove the full voter beforehand | Not built. Two voters tolerate no failure either, and a restart would then lose the majority for good |
| The voter keeps a log without a state | Not built. Its acknowledgment would count as a copy, so a publish could be acknowledged with one |
| **A vote floor** | Chosen |

A majority gives a commit two things: copies, and the refusal to elect a log without the entry. Once a majority of the catalog's *target* stores an entry,
the leader asks the full voter for the refusal alone. That voter keeps its old state and log, and records one term and index. It does not count its own vote below that floor,
and reports the floor, so that the catalog still recognizes a group that can elect nobody. It takes one flag in each of two frames. The previous release
ignores the flag, so nothing waits for the finalization.

`TestBrokerRestartsBesideReplicasWithoutTheMemoryToCatchUp` failed after the publish timeout before; now every topic's publish is acknowledged after the restart. 3,000 random schedules
with such voters raised about 2,000 floors without a violation. The shard still waits while the second broker is down and not replaced, because only one copy could be made.

## One broken link is no congestion

The delay of 30 s above made a kill after a broken link stop shards. A queue that keeps one session closed for 2 s also delays its ends' other sessions. So each broker now reports
whether three quarters of its sessions with other machines' brokers have round trips of at most 100 ms, without an overload. If both ends have said so for 2 s, and nobody reports congestion, the short delay applies.
The queueing meter alone would not do: with four links it needs about 5 s for two periods.

The three scripts that kill a broker 6 s after the break pass unchanged, in two runs each: nothing is refused, and the longest pauses are 292 to 349 ms.
