# OPE-5: after a shutdown and growth, one crash blocked readers for a minute

- **State:** fixed
- **Test:** `TestCrashOfAHolderAfterAMoveDelaysNoReader` in `internal/testing/sim`

Found by an independent model tester. After a start with more cores or hosts, a crash delayed `--earliest`, latest-only subscriptions and histories by 57 s, on up to half of the topics.

**Cause.** Only a broker with the replica and all archives could tell a reader that no other has more. A rebalance separated the two.

**Fix.** The archives move with the replica (UNL-12), so each complete member answers alone. The catalog then drops the other holders, dead ones too, and they leave the route. It takes effect at `finalize`, and has no cost of its own.

`crash_after_growth_blocks_readers.py` exits with 0 in both cases, and so does its control.
