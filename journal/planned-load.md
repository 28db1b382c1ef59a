# A plan for the load after a start

## Problem

A start from files was planned for neither memory nor time. Independent model testers found this with full brokers and slow disks, which the simulator's shutdowns had never had.

| Start | Result at 9bf675b9 |
|---|---|
| At 69% of the memory, with 1.2 million topics and disks of 10 MB/s | 46 to 65% of the messages were [dropped](bugs/bug-DUR-2-load-drops-saved-messages.md) |
| With `--cores 4` instead of 1 | 32 to 57% were dropped |
| With a load of 36 s and a rule of 15 s | Messages [expired unread](bugs/bug-LIM-3-messages-expire-while-they-load.md) |
| Without one of four hosts, at 66% | The others [filled up](bugs/bug-LIM-5-start-ignores-the-memory-limits.md), and refused every publish |
| With one frozen disk | [No shard resumed](bugs/bug-DUR-4-frozen-disk-blocks-the-cluster.md) |

## Memory

| Option | Result |
|---|---|
| Pause the load while memory is short | With the age standing still, nothing frees memory. With it running, the unread messages expire |
| Serve the rest from the files | A second read path, with a disk in it |
| Load everything, and check beforehand that it fits | **Chosen** |

A snapshot already charges its messages to their principals, so clients cannot take the memory of messages that are still on the disk. The inheritance and the placement could. So the size is checked at three points: by `shutdown`, by the next start, and by the placement of each new generation.

The checks can be bypassed, and the files of 9bf675b9 have no recorded size. Such a broker loads everything and exceeds its limit. In a first trial it then refused its readers at 106%, so the reserve for light clients now ends an eighth of the limit above what the start has stored.
A floor that ignored the archives would have let anonymous clients add as much again.

The [inherited heads](inherited-heads.md) still add 48 B per topic. On real processes, 1.2 million topics went from 69% to 75%, and in the simulator tiny messages went from 76% to 85%, where every publish was refused. So heads of up to 10% of the limit take from the reserve. More would reach the 88% at which heavy publishers wait.
The shutdown's check uses 78% instead of 80%: the inheritance holds a part of the state twice, and a broker that has passed 80% resumes only at 78%. A first estimate from the charges alone was 5 points too low, since it lacked the spare buckets of the heir's hash tables.

## Time

| Option | Result |
|---|---|
| Re-create a shard only once it is loaded | Needs no new entry, but refuses publishes for the whole load: 3 minutes for 22 GB at 125 MB/s (estimated) |
| Stop the log time during the load | Wills, holds and the timeouts of groups would stop too |
| Each holder ages from its own load | The heir could not tell `expired` from `lost`, and would forget heads before their messages expire |
| One clock in the log, started by an entry | **Chosen** |

An archive already waited for its age from the leader. The leader now answers only once the clock runs.

- **The clock starts with a holder's last file, not with the shard's.** The first version started each shard's clock as soon as that shard was loaded. A consumer that waited for the cluster to settle then missed 173 of 200 messages, which had been readable for 15 s. A shard that is loaded early is still served early.
- **The leader asks the holders.** If the first holder to finish started the clock, one with empty or older files would start it for all. If none had an archive, nothing would.
- **A load that makes progress has no timeout.** The design proposed one window, which would lose messages whenever the disks need longer. Only stalled or unreachable holders end the wait after a window. A stalled holder of a stopped archive goes on delaying its readers: when it did not, 1 of 80 seeds reported a loss while a slow read was still running.
- **New messages wait too, while there is room.** At first they aged as usual, since a busy topic with a short rule would fill the brokers. A reader that waited for the archive then [missed them](bugs/bug-LIM-3b-new-messages-expire-behind-the-load.md).
- **Reads come in batches of 4 MiB.** With one file per read, the writes of a busy broker got nearly all of the disk, and a simulated load of about 100 s had not ended after 540 s.
- **The catalog records the delay** in steps of 20 s. A quick start therefore adds no change to it.

## A frozen disk

Marking every broker that is still reading as down would turn a shard with three slow disks into a loss. So the wait depends on the other members: a shard starts once most have reported and one has a state. Every timeout counts from the last broker that started or finished, so a cluster whose disks are all slow waits for them.

After a power cut, a reader cannot tell that the slow broker has nothing more, so it waited a further minute for it. With a window of a minute, 10 of 92 seeds then lost messages that the majority had loaded. So each wait for a slow holder now precedes the clock's start, and no reader repeats it.

## Results

One run on three hosts of one node with `--memory-limit 550MiB`, sharing four CPUs. They had 1.2 million topics, 200 MQTT sessions and a group with a backlog, and a file lease limited each host's reads to 10 MB/s.

| Step | Memory | The shutdown's estimate | Refused of 2,000 publishes |
|---|---|---|---|
| Before | 75% | | |
| First start, settled after 20 s | 82% | 81% | 0 |
| Second start, without one host | 84% | 83% | 0 |
| That host has returned, and the consumers too | 87% | | 0 |

None of 120,000 messages that were read back was missing, and every session and the group got their backlog. The resident size at the end was 658 MiB.

In the simulator, 750 seeds passed with brokers at 64 to 74%, loads of up to 135 s, late or frozen brokers, and one or two shutdowns or a power cut. So did 1,000 seeds of the usual workloads with loads of up to 20 s.
