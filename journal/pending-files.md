# Pending files

**Problem.** After a power cut or a shutdown, a shard can wait for an absent host. Its other copies are then files of
restarted brokers, which are neither members nor survivors. No stop check counted them, and a re-creation took such a
broker as a survivor even after it had stopped again. The shard then waited 30 s and started empty: 23 of 400 retained
messages were lost with six hosts ([OPS9-7](bugs/bug-OPS9-7-last-saved-copies-are-released.md)).

| Option | Verdict |
|---|---|
| Only refuse the stops | A crash or a second signal would still lose the files, which are intact on the disk. |
| `recover` refuses without `--force` | It would block the shards that need only the named host too (14 of 64 in one run). And a holder that stops just before the last host returns needs no `recover` to be dropped. |
| Wait only if no live broker has any file | A live broker's file can be older, or lack the stop. A new catalog leader knows nothing about the stopped broker's file, so it cannot compare them. |
| **Wait for a stopped holder as for an absent member** | Chosen. `recover` lists it as blocking, and gives up its files only if it is named. |

The shard does not wait if a live broker has a file with the stop, which is the final state, or if a replica with a
state still runs.

**Cost.** A host that dies between its start and the re-creation after a power cut blocks its shards until it returns or
is named in `recover`, as it would have without that start. Before, they went on after the repair delay.

The stop checks count every holder, and not only the last one, since any may have the newest file. The admission of a
restart omits a holder that is not live. Otherwise the supervisor could never replace a hung one, for which the shard
waits.

## The leader's timeout

That check alone was not enough ([STA9-1](bugs/bug-STA9-1-unreachable-holder-is-given-up.md)). A holder that is paused
or partitioned can be live for the catalog, and the new leader gave it up after 30 s.

| Option | Verdict |
|---|---|
| The catalog also waits for a holder that is `Down` or missed a poll | Not built. The fault can begin just after any such check, and the catalog does not know which links the leader will have. |
| The leader waits only if no survivor has answered with a state | Not built. That state can be older than the unreachable one. |
| The leader always waits | Not built. One host that dies during a start would block shards whose final state is reachable. |
| **The leader waits unless it has the final state of a shutdown** | Chosen. It knows what it lacks, and only `recover` gives that up. |
