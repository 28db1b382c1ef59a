# UNL-31c: the bytes in message files outlive a purge

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestPurgeRemovesAPayloadFromTheMessageFiles` in `internal/testing/sim`
- **Known issue:** Message files, as with `--save all`, can keep a purged message's bytes for up to a window. They never serve it.

What remains of [UNL-31](bug-UNL-31-copies-outlive-a-purge.md). No client gets a wrong answer from it, since a load applies the purge before it serves a message.

**Cause.** The files are immutable and mix all shards.

## Failed attempt

Once a saved state had a new purge, the store read each message file of that shard, one at a time between its writes. It
replaced each range by the erased one from memory, and wrote the file again under its name. The bug's test then passed.

Memory also lacks what retention rules have removed since the saved state, and a load discards a range that reflects more
removals than its state. Three variants dealt with that. Each ran on 20 seeds, with 20 messages of another topic that had
been on all three disks for 30 s. The table counts the seeds.

| Variant | The payload stays for 33 s under a rule | A power cut 3 s after the purge loses all 20, under a rule | The same without a rule, if the disks had not performed the rewrite's sync |
|---|---|---|---|
| Main | 20 | 0 | 0 |
| Always rewrite | 4 | 9 | 19 |
| Only while memory has the saved state's removals | 20 | 0 | 19 |
| Only ranges that no rule has passed since the save | 5 | 0 | 19 |

The third is the one to continue with. Its 5 remaining files were not traced. It was not landed, because it makes old
messages depend on a new write, which all replicas make within the same seconds:

- A disk that confirms a sync without performing it loses its latest files on main, and with a rewrite any of the window.
- From reading, `savedir.Directory.WriteFile` removes its target after an error, so a replacement needs its own operation.
- From reading, a load that falls back to an earlier state, because the latest is damaged, discards every rewritten range.

To append the window again instead would rewrite every shard for each purge, and need up to twice the space. A full disk
then gives up its oldest files, and a slow one saves new messages later. That was not built.
