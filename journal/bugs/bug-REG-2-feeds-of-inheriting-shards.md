# REG-2: readers that returned during a restart scanned each shard that still inherited

- **State:** fixed
- **Test:** `TestReadersThatReturnDuringARestartScanNoShard` in `internal/testing/sim`

A model engineer saw the count in `experiments/groups`: after `shutdown` and a start, 300 groups made 35,000 to 50,000 scans, and 2,000 to 6,000 with 9bf675b9. No answer was wrong.

**Cause.** A feed's answer says that its reader has missed nothing across the restart, but a shard that is still inheriting cannot tell. It answered with its head alone, so the reader scanned it, and again until the inheritance had ended.
In a traced run, the joins overlapped the inheritances for over 2 s, and about a quarter of the scans were repetitions. 9bf675b9 has the same code. Its groups resumed 0.2 to 1.6 s after the hosts were ready, and so met fewer such shards.

**Fix.** The broker defers the answer for such a shard until the inheritance ends, or until the feed's next watermark (`broker/filter_restart.go`). The same runs now have 0 to 3 scans. No frame has changed.

**Cost.** A reader of the stopped generation gets a shard's archived messages only once that shard has inherited, or after at most 5 s.
