# RTY-2: a topic's reread delays the other topics of its shard

- **State:** fixed
- **Test:** `TestSuccessfulRetryDelaysNoOtherTopic` in `internal/gateway/group`
- **Symptom:** After a successful retry, the shard's other topics wait until the group's messages up to that topic's last one have been read again.

Found by an independent model tester. With 2 MB/s on one shard and one topic whose calls failed after 1 s, the others' p99 grew to 230 to 336 ms within 40 s (two runs).
In the test, 3 MB of handled messages on a simulated link of 1 MB/s delay another topic by 3.0 s.

**Cause.** `ownedShard.reposition` moved the shard's only feed back to the strand's cursor, and nothing read the front meanwhile.

**A partial fix: the scan in each attempt.** A failing strand closes its feed once it has the messages that it repeats, and the p99 stayed under 50 ms for 40 s (one run).
In `TestRunningRetryDelaysNoOtherTopic`, the delay was 0.22 s, against 3.0 s without that.
An attempt still scanned up to its topic's next message, which took 3.1 s when the 3 MB preceded that one.

**Failed.** Closing the feed also after a retry that bypasses the queue left those 3.1 s unchanged, probably because `popEntry` reopens a closed feed.

**Fix.** The feed never moves back. A blocked topic is read by scans of its own key ([design](../group-coordinator.md#reading-a-blocked-topic)), and both tests measure 20 ms, their resolution.
