# OPS9-3: with an fsync of 0.8 s, no voter could start

- **State:** fixed
- **Test:** `TestAttachSucceedsWithAnFsyncOfOneSecond` and `TestWaitBehindOtherOperationsIsNoTimeout` in `internal/catalog/raftstore`

An independent model tester found it: every shard was unavailable 90 s after a start, and `status` called each disk failed.

**Cause.** The disk's timeout of 5 s covered a whole operation, and its wait behind others. Writing a voter's storage takes seven fsync calls, and each retry repeated all of them.

**Fix.** The timeout restarts when an operation starts, and between its durable writes. A transaction of Bolt and the end of a snapshot still count as one write, with up to three fsync calls.
Three hosts resume after about 40 s with an fsync of 1 s, and after 80 s with 2 s.

**Cost.** A disk that freezes within a long operation counts as failed up to 0.5 s later. A slow start remains slow: a restarted host needs 40 to 55 s to be ready while most voters have an fsync of 1 s, since an election and each of its commits take 4 to 12 s. The tester's rolling variant allows 40 s, and still exceeds that.
