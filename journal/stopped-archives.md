# The archives of a shutdown belong to the replicas

A start after `hivelane shutdown` begins a new generation of each shard, and keeps the stopped one as an archive ([saved state](saved-state.md)).
Independent model testers found 33 bugs around that start at 9bf675b9. Eight had one cause: an archive was changed and saved as if it were a replica, but nothing repaired it.
Three disks that failed one after another lost every saved message, and `status` said healthy.

## Keep the archives, or continue the stopped shard

The obvious cure is to have no archive after a clean stop. The shard would load its own state and go on, and the ordinary repair would cover the old messages. Both designs were studied against the code; only the first was built. The sizes were estimates.

| | Keep the archives | Continue the shard |
|---|---|---|
| Files changed | About 35, none on the publish path | About 55, with the publish path and Raft |
| Lines added | 1,500 | 2,900 |
| Bugs of the 33 that the choice itself removes | Those of this page | 10, and 7 in part |
| What a mistake would do | Harm the messages from before a stop, for one window | Give two messages one position, or make replicas differ |

Continuing fails on these cases:

- **The same files can start twice.** An operator restores a volume snapshot of a stopped cluster, and does not say so. Both runs begin with equal bytes, so both would give their first message the same position. Every start therefore needs new epochs.
- **A topic would then have several epochs in one state.** Its record has room for one, and a stored message has none. Publishes, reads, scans and deduplication would each need a boundary per restart.
- **Cursors order by generation first.** With one stream across two generations, a message would have two cursors, and released SDKs hold the old ones. Each scan would have to be cut at each stop, which is the special case that the design set out to remove.
- **Raft's founders must have equal states.** A founder with a missing or older file could not take part. [Inheritance](inheritance.md) had rejected two such bootstraps.
- **The archives would stay anyway,** for losses, power cuts and the files of 9bf675b9, which have one archive per shutdown. Readers would have three cases instead of two.

So the archives stay, with one idea of the other design: a stopped archive is part of its shard's replica. The price is that a topic which is used on both sides of a stop has two records for a window.

## The copy

The restart history is replicated, so every member knows which archives it should have. It takes a snapshot from one broker, and the backfill fetches the messages, within its usual window, rate and memory limit.
The lacking bytes count as the replica's missing bytes. Repair, drain, `status` and `safe-to-stop` therefore needed no new case. The catalog only lists the members that have copied, and drops the other holders once the whole target is complete and saved.

| Question | Planned | Built, and why |
|---|---|---|
| Each holder has erased different messages. Whose bytes fit whose state? | Take everything from one holder, and start over with another | The source sends its purges and rule offsets before a range, and the member merges them. A copy then survives its source, uses several, and serves what it has. Three archives with different damage complete each other. |
| Who declares a loss? | The leader, with a log entry | Each member, once every holder and member that is not down lacks the part, as a backfill does. That needs no command or snapshot section, and is withdrawn if a holder returns. |
| How does the source keep a snapshot consistent? | Not planned | It expires nothing until the last part, or for 5 s after a request. An encoded copy would take the state's size in memory. A message can expire that much later on one holder. |
| When does a dropped holder release its archive? | At once | After 5 s. A reader asks the brokers in turn, and could ask each member before it is complete, and the holder after its release. |

A purge ends a running transfer of a snapshot, and a source must have the member's table. Otherwise the catalog could end the purge while a state from before it was in flight.

## Ageing without rewrites

At 9bf675b9, each archive's whole state was saved again every 12 s for a window, only because its age had changed. In the simulator, a state of 100 KB cost 550 KB of writes in 65 s; now it costs 24 KB, which includes the saves of the running replica.
One record per broker has each archive's age, its removals and the generation's highest log time. It only adds to a state, so any record fits any file of that generation, and a lost record only delays an expiry until another broker answers.

- The record has a file of its own. Beside the states, its next version would have made them due for a rewrite, since a file with a superseded record is compacted.
- An archive's state no longer takes part in that compaction, unless the file lacks a purge. A superseded state beside it can thus stay on the disk for a window.
- The plan also kept the applied index in the file, with a separate flag for the inheritance. The files of 9bf675b9 have an index of 0 in any case, so the reader must handle that, and a second form would have added nothing.
- A shutdown and each start still write the state once. So does a purge, because the catalog waits for the files.

The archives of one generation also send each other that record's content. A copy from a host that was long down thereby learns the log time that it has missed, and what a rule has expired meanwhile.

## What is not copied

The archives of a loss beyond f, which includes a power cut, stay on their survivors. They differ from each other, no history names them, and their readers are told of a loss in any case.
