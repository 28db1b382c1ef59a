# OPS9-5: `shutdown` exited with 0 before its last files were written

- **State:** fixed
- **Test:** `TestSealWaitsForASlowDiskAndNotForAFrozenOne` in `internal/node/savedir`, and `TestShutdownWaitsForTheLastWritesOfABroker` in `internal/node/admin`

An independent model tester found it with an fsync of 0.3 s: two of three hosts lacked `saved.memory`, so their next start accepted too low a memory limit.

**Cause.** The node and the command each slept for 0.5 s instead of waiting for the inventory and that record. Their errors were dropped, and their directory was not synchronized.

**Fix.** A broker waits for those writes, and the command polls it until it has the result. It warns about a broker that does not confirm them, as it does for an incomplete save: the data is on the disks either way.

**Cost.** A frozen disk delays its broker's exit, and the command, by 5 s.
