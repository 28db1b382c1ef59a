# Groups at scale: membership, gaps, abandoned groups and administration

Real processes ran on 32 cores under a load average of 40 to 170 from other work: three brokers, 1,024 shards. "Before" is 4feb343.
Options without a figure were rejected by reasoning.

## Membership

Each gateway rewrote the group's one membership record by compare-and-swap every 500 ms. Joins timed out at about 100 gateways, and idle groups were costly.
A gateway also judged others only by its own observation. With seed 19 of `TestGroupSurvivesTheDeathOfAGatewayWithItsWorker`, all members were on the dead gateway,
so the next gateway started its 3 s when the workers arrived, and the pause was 5.6 s.

Now each gateway renews a record of its own with a time to live, and probes that of its successor in a ring. Log time stops during a failover, and an absent
record is evidence for a newcomer too. Brokers needed no new command. The known race of this design, a removed gateway that renews and keeps delivering,
is closed by requiring a membership write after each re-creation of the record.

| 200 idle groups on three gateways | CPU time, as a multiple of 200 filters in the same run |
|---|---|
| Before, six runs | 3.7 to 4.1 |
| A heartbeat record per group and gateway, on one aligned tick, with idle members that no longer visit their leases (4868c66); one run | 2.4 |
| Also half the probes and a quarter of the reads; three runs | 2.2 to 2.4 |
| 16 records per gateway, shared by its groups, with a probe at every heartbeat (f9c45b8); three runs | 1.8 to 2.0 |

The third row was a wrong guess: it removed 42% of the proposals and almost no CPU time, so reads are cheap beside writes and wake-ups. It also delayed the
removal of many dead gateways past 4 s. Rejected: a broker command that stamps entries inside the record, because a compare-and-swap would overwrite the stamps, so
joins and leaves would have to move into the broker too, beside the old path for upgrades.

In the simulator, with 16 ms per write, 512 members on 400 gateways joined at once in 7.75 s. No lease moved in the next 8 s, and no message took over 22 ms.

With 400 real gateway processes on 12 cores, 512 MQTT members handled 21,432 messages in a minute, with no move, repeat or disconnection, and none took over 19 ms.
Their simultaneous joins took 35 s, against 5 s on 100 gateways. Each of the 400 writes makes every gateway compute the assignment, and here they share their cores
with the brokers: in a traced run on a busier machine, a write took 100 to 226 ms. Skipping full members cut that computation from 2.2 to 1.5 ms, and the joins from 40 s, in one run each.
Separate machines were not measured.

## Joins

A join proposed on all shards at once. One subject creates 896 groups; the delay is the longest of another subject's deliveries, in three runs:

| Design | Delay | Time to create |
|---|---|---|
| Before | 2.8 to 4.5 s | 10 to 12 s |
| 128 proposals in flight per gateway, principals in turn | 95 to 137 ms | 18 to 20 s |
| Also 16 to 23 for new records | 27 to 32 ms | 35 to 38 s |

The second row's delay looked like noise from the machine. The stall log showed 55 ms of CPU time on each broker at the last groups, which fits Go's maps: a table
splits at 896 entries, and every shard reaches that with the same group. A join is charged by its principal's turn, and not to its publish rate, which would have broken existing tokens.

The pacing cannot be left to the scheduler and admission. The first divides only a gateway's time, and the second accepts a queue of 250 ms on a broker. With the turns kept and the
limit on proposals removed (b410450, reverted by 13029f8), the creation took 6.9 s instead of 21.7 s, and the longest delay was 2,098 ms instead of 22 ms, in one run each.

## Gap notices

One outage is a gap on nearly every shard. With a handler of 100 ms, a pass over 1,000 notices outlasted a 30 s rule, and a group handled 5 of 30,000 new messages.
`filterfeed` now holds the shards with a gap for 25 to 250 ms and sends one notice. Together with the [member's merging](group-delivery.md), a group and a checkpoint each handled
30,000 of 30,000 after one notice. A checkpoint has only the first of the two; the member's part was not measured alone.

The batch keeps 1 MiB of the messages after the gaps. Scanning them again could find the rule's next step each time, and never deliver. Merging in the SDK's queue was
rejected: it would not help handlers, MQTT or `sub`, which have no queue.

Those fixed times still divided a notice when a broker was slow. Both stages now wait until every shard has had its lease, its feed and one scan, for at most 1 s and 3 s.
They count the scans of one pass, since a reader that stays behind always has one in flight. A new consumer starts after what a rule has expired,
and with a [receipt](retention-rules.md#one-notice-across-reconnects) for the other removals. `group_new_gap_flood.py` then gets one `no_checkpoint` in three of three runs.

## Abandoned groups

408 groups filled brokers of 128 MiB for seven days. Lease records now have a limit, and are evicted under pressure once their cursors are behind the window, where they only decide a gap notice.

| 128 MiB brokers; a client without a token creates groups in a loop | Groups | Another client's 2,000 publishes | Its new group |
|---|---|---|---|
| Before, window of 10 s | 408 | All refused | Not recorded |
| Eviction and a limit of 40%, window of 10 s | 600, the loop's end | None refused | Created |
| A limit of 60%, window of 10 minutes | 256 | 42 refused | Refused |
| A limit of 40%, window of 10 minutes | 171 | None refused | Refused |
| Also eviction on demand; four clients | 800, the loop's end | None refused | Created in 0.07 s |

The refusals lasted until a deletion or for 1.25 windows. Now a new lease record waits, and requests one sweep that evicts records without a holder. The longest of the 800 joins took 0.87 s.

| Question | Choice | Rejected |
|---|---|---|
| Which group goes? | The highest ratio of time without a holder to time with one. A group that had run for 40 s outlasted 66 s of the loop and repeated nothing. | The longest without a member: the loop replaces all 171 groups in 14 s, so it would evict any service during its deploy |
| When? | When a join or scarce memory needs it | At a fixed level: with many live groups, every deploy would lose its position |
| Instead of eviction | | One cursor vector per vacant group. At 16 bytes per shard it only delays the limit by a factor of 20, and needs a transaction across shards. A short time to live gives false gaps without any pressure. |

The first version also deleted the membership records of evicted groups, which otherwise grow without bound. A test then showed a repeat without a notice, since the group looked new.
A tombstone of 8 bytes now replaces them.

An eviction within the window still repeated messages. The objection to a cursor vector was wrong: each shard can keep its own cursor, in the same log entry that removes the lease (072f8f4).
It takes 20 bytes, only until the messages before it have expired, and none where the group has acknowledged nothing, so a loop of idle groups still blocks nobody.
On brokers of 128 MiB, 400 groups each read 3,000 messages, and none was refused. Four of the first then returned: each repeated all 3,000 before, and none now.
Finite memory must eventually either forget a position or refuse a group. It now refuses, at a calculated 20,000 groups per GiB that have all read every shard within 1.25 windows.

## False gaps

Only a vacant group with a wildcard had a pin. Checkpoints and groups of one topic now have one too, and running consumers renew theirs, since a dead gateway sets none.
With a window of 8 s and 500 expired messages of other topics, five such consumers got no notice, two of them after their gateway was killed. A pin costs 768 bytes per shard
and a trie lookup per publish, which was not measured. Exactness for every filter would need the topics of all expired messages, so the notice says "may have missed".

That left six cases of a needless notice, since a pin had its own lifetime, limit and renewal, and knew only the matches after its creation. ebc5379 deleted the consumers' pins:

- While a topic has a record, the back link of its oldest stored message is the offset of its last expired one. The search for purged matches already used that.
- When the record expires, its last offset is added to each matching filter of a lease or a checkpoint. That is one number per filter and shard, and no work per publish.
- The filter is part of the cursor's record, so it is created, evicted and deleted with it.

| Option | Cost per filter and shard | Verdict |
|---|---|---|
| Pins of seven days | 768 B | Abandoned consumers would keep their 5% of the memory full, and four other cases remain |
| A pin owned by each record | 768 B | A group with a filter of its own would take 3.4 times the memory |
| An offset in a sorted list, searched by level (chosen) | 32 B | A lease grows by a tenth |

A seeded test compares every cursor's answer with the history, for absences of days, single topics, backlogs and two groups' redeliveries. MQTT sessions keep their pins, since they have no record on each shard.

## A shared subscription outlives its sessions

MQTT 5, section 4.8.2, ends a shared subscription and deletes its undelivered messages when no session is subscribed (checked through quotations of the specification).
Here, a new clean client got 10 of 10 commands that were published after the last UNSUBSCRIBE.

| Option | Verdict |
|---|---|
| End the group with its last session | Stock workers default to a clean session, so a crash of the only worker, or of the gateway that has all of them, would silently lose acknowledged publishes |
| End it only at the last UNSUBSCRIBE | That is the documented way to leave without a repeat, so the careful deploy would lose messages and the crash would not |
| Keep the position (chosen) | 4feb343 documents that "the group keeps its position while it has no member, whatever their sessions do". SDK members share the group and have no session. |

The UNSUBSCRIBE was examined again, as a case that might follow the specification at no cost. It is not one: 4feb343 lists it among the ways to leave, and promises that the state
"expires seven days after its last member has left". So no case without a session is outside that promise.

A stale command has three remedies: its Message Expiry Interval, `group seek` and `group delete`. A lost one has none. The manual names the deviation.

## Lag and redelivery

- **Lag** is measured on the brokers, since the most urgent case has no member. They visit topics and use each topic's index, so the cost does not follow the backlog.
  Scanning from the cursor would read a quarter of the window's traffic for each idle group.
- **A program's own queue** is invisible once its handler has returned, since that is also how it reports finished work. `ReportBatch` and a group's acknowledgments cover it.
  The pipe of `hivelane sub` is the one such queue that the product can measure, by `FIONREAD` (f629a6a); at 100 bytes per second it hid more than the whole window.
- **Redelivery** stores a copy in the original shard, under a reserved name that filters match as the original topic and gateways pass to one group. Leases, order and retries
  therefore need no change. Publishing to the original topic would repeat the message for every other subscriber, and a second feed needs a second cursor in each lease.
- **Seek and delete** need a group without members. A holder learns of a changed lease only at its next commit, and would keep delivering until then.
