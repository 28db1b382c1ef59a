# UNL-42b: a broker without file descriptors loses its vote and reports a failed disk

- **State:** open
- **Test:** `TestSnapshotWithoutDescriptorsIsNoDiskFailure` in `internal/catalog`
- **Known issue:** A broker that has no file descriptor when the catalog writes a snapshot loses its vote until it has one again. `status` calls that a failed disk, with "too many open files".

An independent model reviewer found it among the limits that only the manual and the journal listed.

**Cause.** A Raft snapshot, the identity and a whole new log each need a new file, and any error of those writes counts as a failed disk. The test runs the snapshot.

**Untried.** The catalog could reserve descriptors, or repeat the snapshot later.
