# Files that outlast a shutdown and a power cut

## Problem

All state was in process memory. A planned stop of all hosts erased every message, retained message, session, checkpoint and group position, and
`ReadRetained` then succeeded with nothing. In a trial as a new user, that was the first reason against adoption.

## Options

| Option | Result |
|---|---|
| Replicas in shared memory | Survives neither a reboot nor a replaced pod. The reset after SIGKILL took 241 to 299 ms, against 218 to 335 ms |
| Load a file and continue its generation | In a prototype, one position named two messages, and a resume after it got neither a message nor a notice |
| A file that votes | Every acknowledgment would have to wait for an fsync |
| Two files per shard | With only their I/O added, the p99 at 60,000 publishes/s was 7.5, 4.4, 2.6, 3.0 and 2.2 ms, against 4.7, 5.3, 2.5, 1.8 and 1.4 |
| Batches per node | In the last four of those rounds, 4.6, 2.6, 2.4 and 1.7 ms. **Chosen** |
| A shutdown that needs every member's final file | One absent host of four would block 768 shards, and then end their sessions |

So a file is one more survivor of a [re-creation](inheritance.md), or one more source of a backfill, and replication is unchanged.

## Decisions

- **`state` saves the inheritance, not the snapshot.** A snapshot has the topics and the message index, which are most of its size and useless without the messages.
- **A file is immutable.** An unchanged state is written again only when it keeps a superseded record on the disk. So there is no compaction, and an idle cluster writes nothing.
- **A state above 128 KiB is encoded in steps,** while its replica stores entries and applies none. That pause never includes the disk.
- **A `Stop` entry ends the generation.** One file that has applied it proves that nothing later was acknowledged. The catalog names that generation in the next one's
  record, so a file of an earlier stop proves nothing.
- **The next generation inherits each topic's head, and each pin's last match.** Without them, only an archive could tell that a reader has missed nothing, and every session
  that stayed offline for a window would end.
- **No lower limit on the inherited generation.** A first design refused a file of generation G once G+1 had started. A power cut just after a start would then lose everything.
  Instead, a broker keeps G's file until it has saved G+1, and the result is marked as possibly stale.
- **Messages are compressed, and erased again as they load.** Under a retention rule, a stream is mostly zeros, or in older files mostly expired messages, and can be many times the memory.
- **`purge` does not wait for saves.** The catalog keeps the purge until no file of a member, or of its successor, lacks it.
- **The network does not wait for the files** when a broker restarts. It copies the newest messages and the disk the oldest, so a slow disk prolongs no repair.

## What failed

- The first messages of a shutdown were deleted as expired: the last saved state, which had no messages, named the stream's end as its start. A seed with a shutdown found it.
- After one failed write, a broker never wrote again, since each idle flush restarted the retry delay.
- A reader of a stopped generation waited a minute for any unreachable survivor, and then got `lost`. A broker with every complete archive now answers alone.
- Every restarted member counted as a survivor, so readers waited for a paused one that had no message. Brokers now report what their files have.
- Shards restart in different seconds, and so with different generations. A wildcard that guessed a shard's from the others got `lost`, which ended its session.
- An independent test rolled one disk back to before a purge that had ended, and got 66 of 200 purged messages. The catalog now keeps each shard's last purged entry for good.
- It also restarted restored hosts without `--restored` before their recovery, and the loss was silent. An empty file now marks the earlier ones as restored.
- It started two of five hosts 10 s late. A shard resumed with one copy, the late ones were discarded, and one crash lost 24 of 200 messages. A shard now waits for most copies, and keeps late ones.
- A host that started late served messages that had expired in its absence, until its own replica had caught up. A rule from that time applied too late, or at once however new it was.
  A loaded archive now asks the others for its age and that of each rule, and serves no reader before the leader has answered. So it is unreadable while the new generation has had no leader.
- A second independent test killed all hosts after a group had given up a message. That shard's whole state was rejected as invalid, with 8 of 300 retained messages: a saved inheritance
  loads into its own generation, and a dead letter's ID was valid only for an earlier one. No test had combined a dead letter with a power cut.
- It deleted the files of running brokers with `--save all`. A shutdown then succeeded, and all 26,130 messages were lost. The store now lists its directory once per interval and at a shutdown.
  For files that are deleted after a shutdown, the exit writes an inventory. One that is always current would need further syncs before every removal.
- It froze the disk of the catalog's leader just before a shutdown, which gave up during the election with the clients disconnected. That step is now repeated for 30 s.
- A build without its fsync left 43 files of 0 bytes after a real power cut, and no broker reported them, since an empty file has no damaged record.
- Expired messages between two shutdowns were reported as lost, in 1 of 400 seeds.

## Checks

`experiments/saved_state_mutations.py` applies 14 naive variants, and a test fails for each. A record that splits a message during its erasure has no test: files have the encoding of a backfill, and erasure only advances.
`TestHeirOfAFileEqualsTheHeirOfItsReplica` saves random shards with every kind of state, loads them up to three times with purges in between, and repeats that for four generations.
Each heir must equal one that has inherited from memory, byte for byte and in every later answer. Without the fix for dead letters, 47 of 60 seeds fail. With it, 2,000 pass:
the only other difference was the order in which an heir numbers its records, which is arbitrary.
The simulator's disk stalls, fills, fails, flips bits, truncates and rolls back. 800 seeds with such faults, 500 with shutdowns and 500 with shutdowns and MQTT clients pass.

| Real processes on three cores of a busy machine, one run each | Shutdown | From the start to service |
|---|---|---|
| Three hosts under load, 32 shards | 1.7 s | 1.3 s; 6.4 s with one host absent |
| `hivelane dev` with three brokers of 576 MB each, 1,024 shards | 2.4 s | 1.8 s, and 3.5 s more for a reader of all 60,000 messages, from the page cache |

## Cost at capacity

Commit 9f7186df ran at 352,000 publishes/s on 6 cores of a 32-core AMD EPYC virtual machine that ran nothing else, with its files on ext4.
The three hosts shared one disk. A run covers two save intervals.

```sh
for round in 1 2 3; do for mode in off state all; do
  bin/hivelane-bench run bench/workloads/backend.toml --scale=0.235 --hosts=3 --warmup-s=2 --duration-s=24 --drain-s=5 --node-arg=--save=$mode
done; done
```

| `--save`, three rounds | p50, ms | p99, ms | Longest pause, ms | Host pauses of 5 ms or more | Data and logs at the end, MiB |
|---|---|---|---|---|---|
| `off` | 1.4, 1.1, 1.2 | 4.2, 4.3, 4.0 | 55, 135, 30 | 0, 0, 0 | 1 |
| `state` | 1.1, 0.96, 1.3 | 4.2, 2.8, 4.3 | 87, 59, 22 | 0, 0, 1 | 28 to 29 |
| `all` | 1.7, 1.6, 2.7 | 24, 27, 41 | 81, 109, 151 | 18, 22, 25 | 4,388 to 4,456 |

Every run was correct. Steal was at most 0.02%, the longest host pause 8.6 ms, and the calibration loop took 32 to 51 ms.

`state` has no measurable cost here, but this workload has no retained messages, sessions or groups. `all` multiplies the p99 by six or more, and stays off by default
until it is within 10% of `off`.

### Why `all` was slow

With one node per CPU, the writer shares a CPU with an event loop. In a profile it took 7% of a node's time, 4% of it to compress, in time slices of milliseconds.
These runs have that load for 12 s, without profile-guided optimization. The p99 is that of the worst group, and every run was correct.

| Variant | p99, ms |
|---|---|
| `off` | 7.1, 5.9 |
| `all` as above | 45, 36 |
| With a reused buffer for the compression, as in the next four | 43 |
| `O_DIRECT`; dropping the cached pages | 53, 36; 43, 63 |
| `O_DIRECT` with a permanent second processor; with `SCHED_BATCH` | 41; 56 |
| `O_DIRECT` with a nice value of 10 | 22 |
| Compressing, but writing empty files | 32 |
| `off`, on a later commit and another machine, as are the next two | 4.2, 3.3, 3.7 |
| **Chosen:** compress only erased ranges, yield after each 512 KiB, drop the cached pages | 15, 13, 9.5 |
| The same, with the writers on four further CPUs | 13, 11 |

So garbage and the disk were wrong guesses. The three changes were not timed apart in this load. Beside a thread that only spins, yields cut the stalls above 1 ms from 2.4 to 0.2 ms per 4 MiB,
and dropping the pages cut the writer's time from 5.9 to 3.4 ms. Further CPUs gain under a fifth, so none is reserved; the writer may already use any CPU of its host.
`all` still has three times the p99 of `off`, and the rest is unexplained. Random payloads do not compress, so the files' size is unchanged here; others now take more space.

### A large state

`real-phones.toml --scale=0.01` has 33,700 connections, with sessions and wills, and 120 groups. A temporary patch also retained each trip's messages under 16 names, about 60,000 in all.
Both modes ran at once for 14 s, each on 16 of the 32 CPUs with 6 for the servers. That is below capacity. The first two rounds were disturbed by the machine's other tenants.

| `--save` | p99 of the riders, ms | p99 of the worst group, ms | Data and logs, MiB |
|---|---|---|---|
| `off` | 7.1, 3.4, 1.7 | 45, 48, 40 | 1 |
| `state` | 5.5, 2.4, 2.2 | 51, 42, 38 | 159 to 161 |

The medians of `state` are no higher, but the noise exceeds 10%. In the quiet round, five of the seven groups had a p99 that was 0.5 to 0.7 ms higher.

## Power cuts of real machines

A killed process leaves its page cache, and the simulator's disk has only the faults that we thought of. So one machine cannot answer this question:
when three kernels drop their unsynced writes at once, do the files and the catalog keep the promises of the manual?

Three virtual machines of 2 cores each ran one host with `state` and one with `all`, on ext4, with 64 shards. A fourth sent each cluster 2,000 publishes/s and 100 retained ones, and audited
a live reader, a checkpoint, two groups and four MQTT sessions. All but the live reader and one group were offline for 8 s of every 11, so that a cut found them behind.
Each cut hit all three machines at once. The last four had the final writer.

| Cut | Count | Oldest lost retained message | With `all`, oldest lost message |
|---|---|---|---|
| Under load | 2 | 4.2 s | 4.3 s |
| 3 s after the start that followed a cut | 1 | 1.3 s | 1.3 s |
| With the disks limited to 70 or 150 operations/s; each cut left unfinished files | 3 | 5.4 s | 5.4 s |
| Within 1 s of a confirmed purge, once with such disks | 3 | 1.5 s | 1.6 s |
| Within 1 s of the exit after a shutdown | 2 | None | None, also with `state` |
| 9 s after the start that followed such a shutdown | 1 | 4.3 s | 4.2 s |

No position named two messages. Every message that a reader lacked had a `lost` notice for its shard at that point, or ended the MQTT session. Every surviving retained message was marked.
None of 3,264 purged messages returned. The catalog needed no `recover`, and kept the retention rules that were set just before the purges.
As a control, a build without the files' fsync lost everything in one cut, and failed the audit.

A purge makes the brokers save at once, so these cuts probably came after that save. Only the simulator has cut the power before it.

## Not measured

The cost of a large state at capacity, and the capacity with `all`.

The power cuts were those of virtual machines, whose disks drop unsynced writes but tear no block.
