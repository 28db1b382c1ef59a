# STA10-4: on a slow disk, `shutdown` kept rewriting `events.json`

- **State:** fixed
- **Test:** `TestOnlyOneSaveStartsAfterFinishSaves` in `internal/catalog`

An independent model tester found it in 4 of 4 runs. With fsyncs of 2.2 s on two of four hosts, the command's last step took 31 to 76 s instead of 7 s, and the command once failed with EOF.

**Cause.** Since the fix of STA9-6, a shutdown waits for `saveOnSignal`, which returned only after a write during which nothing had changed. The catalog kept its leader, and the wait itself caused new events.

**Fix.** The first write that starts after `FinishSaves` is the last. So the wait covers two writes of each file at most.

**Cost.** The file lacks the events during that last write.

**Limit.** The summary, the events and the Raft log take turns on the disk. The step took 14 to 21 s in five runs with those fsyncs, so it remains longer than before [STA9-6](bug-STA9-6-temporary-files-outlast-a-shutdown.md).
