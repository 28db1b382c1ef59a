# STA10-3: an empty directory was refused for files that no shard needed

- **State:** fixed
- **Test:** `TestEmptyDirectoryReplacesOnlyDispensableFiles` in `internal/catalog/control`, and `TestEmptyDirectoryWithSaveOffJoinsWithoutRecover` in `internal/catalog`
- **Change:** A registration has `IsSaveOff`. The previous release ignores it.

An independent model tester found it in 4 of 4 runs. After a power cut of three hosts, one started, died, and started with an empty directory. All 16 shards stayed unavailable until `recover`, with `--save off` and before `finalize`. They had resumed after about 2 s before the fix of [LAS9-1](bug-LAS9-1-remove-of-the-last-survivor.md).

**Cause.** That fix refused the empty directory of every broker that had files or had not listed them to the current catalog leader.

**Fix.** The broker joins if most members of each such shard are back with their files, or if it runs with `--save off`. [Pending files](../pending-files.md#an-empty-directory) has the options.

**Cost.** If its volume was merely not mounted, the shard starts from the majority's files, which can be older than its own. `status` lists `messages_lost`, as after any power cut.
