# Readers in a recovery

## Problem

After a fault, many readers catch up at once, and share each queue equally. That starved a service beside readers of histories ([LIM-4](bugs/bug-LIM-4-bulk-readers-starve-a-failover.md)),
and multiplied the scans after a restart ([REG-2](bugs/bug-REG-2-feeds-of-inheriting-shards.md)). Unless a section says otherwise, three hosts and their clients shared three CPUs of a busy machine, without an optimization profile.

## Which catch-up goes first

| Option | Why |
|---|---|
| Resumes before histories and `earliest` reads | A reader of a long backlog resumes too. Not built |
| The youngest messages first | It needs a threshold, and a service that has passed it would never return. Not built |
| **Those that have advanced by less than four times their topic's new messages** | Chosen. It follows from four sequence numbers, costs a live message nothing, and the live traffic bounds the work that it prefers |

With that and a cache for live messages, the simulated service is at most 1.15 s behind beside 400 readers, and 0.9 s without any; it was 9.4 s. The two changes were measured only together.

## Feeds of a shard that still inherits

| Option | Why |
|---|---|
| Refuse the feed | Each refusal rotates the shard's source, and a second later all its feeds move back. [An earlier trial](many-groups.md#options) gained nothing |
| **Answer when the inheritance ends** | Chosen. The entry keeps the stated offset, so it takes no memory and no new frame |

The tester's script had a longest delivery of 111, 134 and 148 ms, against 11.7 s before the change and 24 ms without readers.

## A feed that its readers discard

| Option | Why |
|---|---|
| Keep the live messages on the gateway | It helps only a backlog that fits its memory, and the gap comes from one that does not. Not built |
| A feed of heads alone | A new frame, and still one per message. Not built |
| **Close the shard, and open it near the last known head** | Chosen ([CAT-1](bugs/bug-CAT-1-catch-up-competes-with-its-feed.md)). With a measurement of 250 ms between closures, one shard gained 0.15 s per second at 70% of its link, and with 100 ms 0.2 s. The limit is 0.43 s; a shard has one scan in flight |

The simulator's messages are too small to reach the condition. So the scenarios of filters, groups and sessions also ran with a build that closes a shard at any discarded message.
That found a gap notice that waited a second for the closed feed. With its fix, 150 seeds of filters, 100 of groups and the default MQTT seeds passed, with about 4,900 closures.

## Many groups after a kill

Temporary timestamps showed that the pause follows the number of members that join one gateway again. That is 130 to 1,000 of 3,000, since the experiment's 24 connections choose their hosts at random.

| Change | Result |
|---|---|
| No visit of a member's shards in its tick or for its lag, unless it has a failure or a queue | Those took 4.5% of the survivors' CPU time. The tick's visit was new since 9bf675b9 |
| One allocation for the shards of a join | Not measured apart |
| A step moves up to 4,096 shards of feeds, instead of one feed | A saturated loop has one step per iteration. The last feed opened 0.06 to 1.3 s after the last grant, and now 0.03 to 0.2 s |
| Rejected: a join opens its feed at once | It gained about as much as the step, and left the members that had not moved waiting |
| Rejected: the window of joins assumes that three members share the shards | The last join was sent after 0.4 to 1.6 s instead of 0.6 to 2.0 s. But with both rejected changes, 4 of 12 runs on a crowded machine repeated 89 to 7,770 calls, and one of 12 with 9bf675b9 repeated 23. That was not traced, and the final code did not run there |

## The groups' figures against 9bf675b9

`experiments/groups`, with each commit's own SDK. Old and new ran alternately.

| Case | 9bf675b9 | Now |
|---|---|---|
| `failover`, 1,000 groups: the longest wait | 1.3, 3.1, 2.9 and 1.5 s | 1.5, 1.2, 1.3 and 0.8 s. Three runs with the timestamps had 1.4, 1.8 and 2.2 s |
| `restart`, 300 groups: scans | 1,100 to 6,500 in seven runs | 0 to 3 in six |
| The same: the longest wait once the hosts are ready | 0.5 to 1.6 s | 18 to 51 ms |
| The same: from the start until they are ready | 3.2 s in one run | 2.6 to 3.8 s |
| `backlog`: messages/s | 549,000, 437,000, 473,000 and 473,000 | 479,000, 479,000, 469,000 and 429,000 |
| The same on another machine of 32 cores, beside eight other clusters; eight runs each | 331,000 to 760,000, median 452,000 | 441,000 to 663,000, median 538,000 |

The hosts now report ready later in their recovery, so the second row of `restart` overstates the gain: the sum with the third is what a group waits.

The backlog was suspected of having slowed by a tenth. These runs do not show that, and would not resolve a twentieth. The two profiles have the same functions with the same shares.
