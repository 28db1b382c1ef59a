# STA9-6: temporary files of the catalog outlasted `shutdown` on a slow disk

- **State:** fixed
- **Test:** `TestFinishSavesAwaitsASlowWriteAndStartsNoOther` in `internal/catalog`

An independent model tester named the lead for `cluster.json`. With an fsync of 0.8 s, the model that fixed it saw a temporary `events.json` after the command had returned. Both files are replaced atomically, so a backup was valid, but its copy could fail on a file that vanished.

**Cause.** The command waited for the brokers' saved files only. The summary and the events were written until the process exited.

**Fix.** A broker finishes those two writes, and starts no other, before it confirms its exit to the command.

**Cost.** The command waits for up to two more writes per file. An event of a node's last half second is not saved there.
