# Many groups after a restart and a kill

## Problem

A group has a cursor on each of 1,024 shards. After `hivelane shutdown` and a start, 300 groups waited for 7 to 10 s. With 1,000 groups on saturated CPUs, a node's kill paused them for 2.8 to 6.4 s.
An earlier profile of the kill was flat, so it was taken for a lack of CPU time.

## Where the time went

Three hosts of one node each shared three CPUs with their clients (`experiments/groups`). Temporary timestamps gave each stage of a member's new join after the kill.
These are the medians of one surviving gateway, in seconds, on a busy machine.

| Stage | Run 1 | Run 2 | What it waits for | With the share |
|---|---|---|---|---|
| The worker has reconnected | 0.3 | 0.1 | Detection | 0.3 |
| The join has its turn | 0.5 | 0.8 | The window of large heartbeats | 0.6 |
| The coordinator has answered | 0.5 | 0.1 | Queues of saturated loops | 0.7 |
| The feed is open | 1.5 | 0.5 | The scheduler's class of handshakes | 0.7 |
| The scans have ended | 8.5 | 10.0 | The class of catch-ups | 0 |

In another run, the scans were only 12,000, and their job had 3% of the survivors' CPU time. So the members waited for their share, not for work. A class of jobs had at most 125 µs per iteration, while peer reads and `Poll` have no limit.
The longer a member waited, the more of its shards got a message that needed a scan. The flat profile hid that, since it shows only what runs.

After a restart, the work itself was the fault: each group scanned each shard, only to learn that it had missed nothing in the ended generation.

**The limit.** A kill alone pauses 200 groups for about 0.25 s. Each of the 1,000 new joins costs roughly 1 ms in the profile, on two gateways, so 0.75 s is the least for the last group, if nothing else ran.
A restart needs 900 joins and their handovers on one gateway, which is of the same order.

## Options

Six runs each on a quiet machine, ten clusters at a time. Each cell is the range over the runs of the longest wait, in seconds. Each row includes those above it, but only one share.

| Build | Restart: scans | Median group | At 90% | Last | Kill: median group | At 90% | Last |
|---|---|---|---|---|---|---|---|
| Before | 268,000 to 307,000 | 6.1 to 8.0 | 6.6 to 8.5 | 6.9 to 8.7 | 0.5 to 3.4 | 0.9 to 5.5 | 1.2 to 5.8 |
| The feed's answer passes the restart; presized lists; a cheaper lag scan | 1,700 to 3,900 | 0.6 to 1.0 | 0.7 to 1.3 | 0.8 to 1.4 | 0.6 to 2.9 | 0.8 to 3.8 | 0.9 to 4.1 |
| A backlog of jobs gets 1/8 of the rest of the iteration | 1,600 to 5,000 | 0.4 to 1.1 | 0.5 to 1.4 | 0.7 to 1.5 | 0.4 to 2.4 | 1.1 to 3.8 | 1.4 to 4.1 |
| **1/4 (chosen)** | 1,800 to 5,100 | 0.4 to 1.1 | 0.5 to 1.4 | 0.6 to 1.5 | 0.3 to 0.6 | 1.0 to 2.1 | 1.1 to 2.4 |
| 1/2 | 2,400 to 5,500 | 0.2 to 0.8 | 0.4 to 1.0 | 0.4 to 1.1 | 0.4 to 1.1 | 0.8 to 1.9 | 0.9 to 2.5 |

The lists and the lag scan were about 15% of the profile after the kill, but their gain in the pause is within the noise.
The share lengthens an iteration by up to a quarter for each of the two classes, and only while that has a backlog. Its cost for live clients in a storm of handshakes was not measured.
That cost was a collapse among wide filters, so [only catch-ups have kept the share](bugs/bug-REG-1-handshake-share-feeds-itself.md).

| Rejected | Reason |
|---|---|
| One scan shared among the groups of a filter | Not built. It would leave 41,000 scans here, and save none if each group has its own filter |
| A shard that is still inheriting refuses the feed, so that its reader need not scan | Built. It helped in 3 of 100 simulated seeds, but three real runs had as many scans without it |

## What stands in the way

- The last groups after a kill wait for the window of large heartbeats, and then for the saturated loops. That window protects other clients ([group-coordinator](group-coordinator.md#many-joins-and-leaves-at-once)).
- Without a fault, this load takes 2.2 of the three CPUs, and the killed node's repair runs on them too. In one run beside other work, members timed out and joined again for 16 s; without the share, the worst of four took 12 s.
- A join still costs each of its shards a grant, an object and a feed entry. Only a shard key removes that.
- A checkpoint loads its cursors after its feed has opened, so it still scans each shard after a restart. So does any later subscriber of a shared feed.
  A feed that waits for those cursors takes four lines, but was dropped unmeasured: a broker's refusal of a wide filter would then always follow the confirmation, and the SDK takes such a refusal for an outage instead of returning it.
