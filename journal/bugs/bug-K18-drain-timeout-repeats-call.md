# K18: a drain that times out runs a group's call twice

- **State:** fixed
- **Test:** `TestCallThatOutlastsItsGatewayIsNotRepeated` in `cmd/hivelane`, and `TestLateAcknowledgmentPassesExactlyItsMessages` and `TestInterruptedBatchDelaysAllOfItsShards` in `internal/gateway/group`
- **Change:** A call of the SDK or `sub` that outlasts its gateway's `--shutdown-timeout` is no longer repeated, and its shards continue within 500 ms of the member's next join. It needs the new SDK and gateways, and no `finalize`.

From the project's earlier records. On real processes, the message was delivered again after the shard had waited for 30 s.

**Cause.** O24 requires the exit at the timeout, and the call's result had no other way to the lease.

**Fix** (`group/late_acknowledgment.go`). The stopping gateway stores the call's fencing token in the lease. After its next join, the worker reports the token and a digest of each message, and that gateway writes them to a record on the shard.
The lease's holder polls the record, and passes messages for as long as they match. A seek or a later failure clears the token. A count of messages was rejected, since an expiry would make it skip others.

**Elsewhere.** Only the shard of the oldest message waited for the whole timeout. The other shards of a batch, or of concurrent calls, could move while their call ran. They now wait as long.

[K18b](bug-K18b-unreported-call-repeats.md) has the members that send no report.
