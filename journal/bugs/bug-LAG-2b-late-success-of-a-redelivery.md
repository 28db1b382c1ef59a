# LAG-2b: the late success of a redelivered dead letter counts as pending

- **State:** fixed
- **Test:** `TestBacklogOmitsALateSuccessOfARedeliveredMessage` in `internal/node`
- **Symptom:** If a group's last worker is paused for seconds during a call with redelivered dead letters, and leaves right after its success, `groups` and the lag metrics count them as pending until the next member joins. That member does not get them again.

The remainder of [LAG-2](bug-LAG-2-late-successes-count-as-pending.md). A worker that is stopped for 4 s during its call with one redelivered dead letter leaves a count of 1, with nothing to deliver: 3 of 3 runs on 5894a9d3, and 1 of 1 on 00c565d1.
The count was 0 in one run without the pause, and in one on d4d5e483. Nothing is lost or repeated.

**Cause**, from reading the code. A redelivery keeps its original position, so the worker's digest has that one. `addTopicToBacklogs` computes the digest from the position in the redelivery topic, which never matches.

**Fix.** For a redelivery topic, the measurement reads the original position from the stored message, as the gateway does. It does so only while the group has digests on that shard.
