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
| How is a blocked topic read again? | By [scans of its key](#reading-a-blocked-topic) | A feed per topic, of which a handover would open thousands. Keeping its messages in the gateway has no bound |
| What names a topic? | A hash. Two topics with one hash are ordered together, which is safe | Its name, of up to 1 KiB in each heartbeat |
| What of a call that outlasts its shard's move? | Its owner lists it. The next owner waits for that topic alone, and gets the result through the coordinator | Waiting for the shard's calls: at 200 trips/s and 5 s, most moved shards would pause |
| What of the leases before `finalize`? | Queues, turns, failures and dead letters work on a *strand*, which is a topic or else a lease's whole shard | A frozen copy of the package, with about 1,800 lines twice |

A group is created, or converted from its leases, by reading all shards and then storing one command. The reads change nothing, so a fault at any step only repeats them.

## Reading a blocked topic

A topic that waits, as for a retry, lets its messages pass, and reads them again later.

| Option | Result |
|---|---|
| Move the shard's one feed back, and then forward again (built first) | The other topics waited, 3.0 s for 3 MB at 1 MB/s ([RTY-2](bugs/bug-RTY-2-reread-delays-other-topics.md)). A gap does not name its topics, so their handled messages gave notices ([RTY-1](bugs/bug-RTY-1-reread-gives-a-false-gap-notice.md)) |
| The same, and count the messages that pass | Not built. A count shows a loss only at the end of the reread, and the notice must precede the topic's next message |
| Fetch by the topic's name and position | Not built. The progress has only the key, a redelivery is stored under another name, and names would take up to 4 MB per shard |
| Scan with the topic's key in the selector (chosen) | The other topics wait for nothing. The broker's rules for gaps, archives and lost ranges apply unchanged, but to that topic alone |

The broker reads a range of up to 32 KiB directly. For a longer one it follows the topic's back links. It finds the record through the prefix index, or else by hashing the names of up to
65,536 topics; in a larger shard it reads the stream. A member has 16 pages in flight, and its topics take turns.

A shard remembers only one offset per filter for the topics that it has forgotten. So a delivery without success moves its topic's cursor to the start of the message.
A call that outlasted the retention window still gave a needless notice, if the topic's next message was not delivered during it. The shard has then forgotten the topic, so that message has the
sequence 1. A blocked topic's progress has the range before its last such message, and a reread skips it. One range suffices, since everything before it has expired.
Recording the range wherever a queue is discarded was rejected: after a failure, the cursor precedes a message that is in no queue.

## Late acknowledgments of a shard that moves again

A digest does not tell its topic. Once a topic has had a message that no digest names, its later ones must be repeated too, or it would end with an older message.

| Option | Result |
|---|---|
| Drop the digests from the report after any delivery (built first) | A second move repeated their messages. Within one owner, a stale digest also made it ignore later reports for the delivered topics |
| Store the delivered topics with the digests | Every later report was useless for those topics |
| Number the reports, and store for each topic the count at its last delivery | A delivery overrides only the earlier reports. A later report could pass a message after a repeated one |
| Compare fencing tokens, and report each digest's topic (chosen) | [RTY-3c](bugs/bug-RTY-3c-second-failure-drops-reported-successes.md#the-fix) has the invariants |

Digests of messages that the cursor has passed stay for 15 s. So for the released SDK, which reports no topics, only an owner's last report lists the delivered ones; by calculation, 100,000 busy topics would otherwise add 5 MB/s of heartbeats.

## Measurements

Three `serve` hosts with one node each and 1,024 shards shared three CPUs with their clients, on a busy machine. Up to four of the light runs shared them too. Each number is one run. *Before* is d4d5e483 with its own SDK.
[earlier-figures](earlier-figures.md#consumer-groups) has the figures, which were measured under a load average of 50 to 95 from other work.

| Case | Before | The first coordinator |
|---|---|---|
| Longest pause after a node's kill: 200 groups of three members, 8,000 deliveries/s | 11.8 s, in the earlier stress test | 0.16, 0.17 and 0.27 s |
| The same with 1,000 groups | Not run | 1.3 and 1.4 s |
| 1,000 groups and 40,000 deliveries/s, which saturate the CPUs | Not run | 2.2, 3.5 and 3.7 s |
| A worker dies with its gateway | 3.0, 3.4 and 3.8 s | 1.6, 1.7 and 1.7 s |
| 200 trips/s with calls of 5 s: the wait before a call, p99 | 13.7 s, and 11% had not started at the end | 8 ms; also 8 ms with a worker replaced every 3 s, and with a host killed |
| Every trip asks for a retry after 15 s: the same wait | 14.9 s, and 53% had not started | 8 ms |
| An MQTT member with calls of 5 s and `group_concurrency` of 100 | 26 requests in 19 s, in the earlier trial | 100 at once |
| Log entries/s besides the publishes: 120 groups, 30,000 deliveries/s | 27,051 | 1,890, of which 1,440 are heartbeats |
| One member, an empty handler, a concurrency of 64, a backlog on 100,000 topics; one host; alternating | 106,000, 101,000 and 103,000/s | 866,000, 767,000 and 589,000/s |

The rate also gains from the SDK, which no longer sets a timer for each call, or searches its waiting deliveries for a free shard. Those parts were not measured apart.

On three hosts, with a check of each message, eight later runs made 402,000 to 600,000/s, and four with a lock and a map in the handler 397,000 to 517,000/s. The gateway and the client each got only half a CPU.
Three of those alternated with the build before the topic scans, which made 398,000 to 601,000/s. No page was scanned twice, and the profile is flat.

In four rolling upgrades under 300 messages/s, two with each SDK, no message was skipped or overlapped, and no token fell. The conversion paused the group for 35 and 152 ms.
With a host killed 150 ms after the start of `finalize`, it paused for 0.13 and 2.9 s; the latter is a lease's 3 s.

With 1,000 groups on saturated CPUs, the first version paused for 2.5 and 3.2 s. A task for each granted shard, a yield for each request and the SDK's pass over all members in each poll were removed in turn.
The last cut the clients' CPU time from 89% to 65% of a core. The pause stayed within the noise, from 1.7 to 5.5 s: it follows how many members the surviving gateways get. Each member still has a feed of its own on every broker.

The simulator's model (`group_model_test.go`) fails four scenarios if owners ignore the listed calls, and one without the standby connection.
It missed one silent loss, in which a late acknowledgment of a batch moved a shard's cursor past another topic's unread messages. A scenario with steady traffic found that in 0 of 100 seeds
with the fix undone, since a worker then always has deliveries beside its call. With bursts, and workers that leave before they have joined again, it does in 39 of 100.
The model of removals finds RTY-1 in 20 of 20 seeds of the earlier code.

## Many joins and leaves at once

One subject joined 896 groups and disconnected, three times, while another measured its deliveries through the same gateway.

| Build | Longest delay of the other subject |
|---|---|
| d4d5e483 | 77 and 82 ms |
| The first coordinator, with `grantsPerPoll` | 322 and 417 ms. With 3 s instead of 5 s between the steps, 8.9 s |
| Large heartbeats share a window of 1 MiB; with those 3 s | 27 to 1,225 ms in the joins, and 0.6 to 2.2 s in the leaves |
| Also, a closed member reports only changed shards and asks for no grants | 41 to 186 ms in the joins, and 50 to 64 ms in the leaves. With 5 s, 79 and 98 ms |

The guess was that the joins were at fault. The profile showed the leaves: each reported 1,024 shards, each tick repeated the unconfirmed 50 KB, and the backlog fed itself.
The window alone moved the cost to the brokers, which answered each waiting member's tick with the revocation of all its shards.

It did not shorten the failover on saturated CPUs: 4.7 and 8.3 s before, and 2.8 to 6.4 s after. That profile is flat too. Its largest parts that do no delivery are the garbage collector (7%),
the saving of the groups (4%) and the scan for their lag (4%).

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
- The standby connection only keeps the member alive. Taking it as the next connection would save the handshake too.
