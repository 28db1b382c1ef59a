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

## An empty directory

The fix of [LAS9-1](bugs/bug-LAS9-1-remove-of-the-last-survivor.md) refused every empty directory of an awaited broker.
Clusters that had come up unaided then needed an operator ([STA10-3](bugs/bug-STA10-3-refusal-of-an-empty-directory.md)).
The catalog cannot tell a replaced disk from a volume that is not mounted.

| Option | Verdict |
|---|---|
| Admit every empty directory, and report the loss | Not built. A failed mount would erase the shards whose only files are on that volume, for good. A reported loss is worse than a pause that one command ends. |
| Refuse every one | Replaced. With three hosts, all 16 shards waited for a third copy of what two hosts had. |
| Admit it, and let the shards wait for its predecessor | Not built. It needs the same `recover`, and leaders treat a process that has left the directory as gone, in the previous release too. |
| Admit it before `finalize` | Wrong guess. Those clusters save files too. |
| **Refuse it unless the files are dispensable** | Chosen. They are if most members' brokers have a file of the shard's generation, or if the new process has `--save off`, which deletes them on a mounted volume too. |

A majority with files already ends the wait for a broker whose disk is frozen. The absent file can be newer than theirs,
or be the only one with a shutdown's stop. The re-creation then counts as a power cut, which `status` and readers report.
A survivor of a re-creation that has begun is never dispensable.
