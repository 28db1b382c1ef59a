# UNL-42b: a broker without file descriptors loses its vote and reports a failed disk

- **State:** fixed
- **Test:** `TestSnapshotWithoutDescriptorsIsNoDiskFailure` in `internal/catalog`

An independent model reviewer found it among the limits that only the manual and the journal listed.

**Cause.** A Raft snapshot needs new files, and any error of a write ended the voter.

**Fix.** For a lack of descriptors, the store returns the snapshot's error. The library keeps its log and repeats the snapshot later, and so does a leader that has sent one. The voter goes on with its open log.

A voter that has to start, after a rebuild of the catalog or a repair of its disk, needs descriptors for its new log. It cannot vote without one, and must report that, or the leader would count on it. It tries again every 2 s, and
the text in `status` now names the limit on open files instead of the disk.
