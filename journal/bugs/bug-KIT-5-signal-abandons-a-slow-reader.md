# KIT-5: after a signal, `sub` abandons a slow reader

- **State:** fixed
- **Test:** `TestBatchWriterWaitsForASlowReaderAndCutsNoLine` in `cmd/hivelane`
- **Change:** See CLI-10. No release had this bug.

A regression of CLI-10, found by an independent model tester: a reader of 10 lines per second got 437 of 802, a fragment and no cursor.

**Cause.** Only a finished write of 16 KiB counted as progress, and writes ignored the ends of lines.

**Fix.** On Linux, any change of the pipe's unread bytes counts. A write has whole lines and at most 4 KiB, which a pipe takes atomically. That costs four times the system calls in a backlog.
