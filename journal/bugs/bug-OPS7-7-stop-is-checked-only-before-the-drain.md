# OPS7-7: a host exited up to 75 s after the only check of its stop

- **State:** fixed
- **Test:** `TestStopThatHasBecomeUnsafeDuringTheDrainWaits` and `TestHostThatWaitsForASafeStopExitsWithItsCluster` in `internal/node/supervisor`
- **Change:** Brokers keep their replicas until all nodes of their host have drained, and the catalog confirms the stop.

Found by an independent model tester. One of three hosts drained a group call of 20 s after SIGTERM, and another crashed meanwhile. The first still exited, and every shard was unavailable.

**Cause.** The stop was admitted once, before the drain.

**Fix.** After the drain, the brokers ask again whether their host is safe to stop, and wait while it is not, for up to `--safe-stop-timeout`. They wait for all siblings first, since a broker without clients would otherwise exit at once.

Both waits now end with a `hivelane shutdown`. A single node that waited had missed its exit, and a supervisor logged "node ended; restarting it" for a node that it did not restart.

**Cost.** One more query per broker, and up to 200 ms per stop of a host. A host that waits the second time serves no clients.

`crash_during_long_stop.py` and its control exit with 0.
