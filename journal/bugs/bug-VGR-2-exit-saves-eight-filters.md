# VGR-2: beside an unavailable shard, the exit of `sub --checkpoint` saves only eight filters

- **State:** fixed
- **Test:** `TestSubSavesEveryFilterAtItsExitBesideAnUnavailableShard` in `cmd/hivelane`
- **Change:** While a shard is unavailable, the exit of `sub --checkpoint` saves the other shards of every filter, and ends with 1 after 5 to 10 s, even if that shard's cursor had not moved.

It was found by an independent model tester: with 16 filters, 27 of 111 acknowledged messages of available shards were repeated. No release had this bug.

**Cause.** Since [APP-3](bug-APP-3-save-writes-nothing.md), each final save waits for every shard. Eight run at a time, and the first timeout cancelled the rest.

**Fix.** With more filters than that, `sub` first saves the moved cursors of all, without waiting. The exit code stays 1, since it cannot confirm what the unavailable shard holds.

**Elsewhere.** The unavailable shard's status hid the request to repeat a connection's first save, so that save wrote no shard. The request now comes first.

**Scripts.** `exit_save_in_outage.py` and its control exit with 0.
