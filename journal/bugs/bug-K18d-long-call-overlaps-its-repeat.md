# K18d: a call that outlasts its gateway by 30 s overlaps its repeat

- **State:** fixed
- **Test:** `TestCallThatOutlastsItsGatewayByMinutesIsNotRepeated` and `TestInterruptedCallEndsWithItsWorkerOrTimeout` in `internal/testing/sim`
- **Change:** A call of the SDK or `sub` that outlasts its stopping gateway keeps its shards for the member's whole timeout. It needs the new SDK and gateways, and no `finalize`.

A part of [K18b](bug-K18b-unreported-call-repeats.md), from the project's earlier records.

**Cause.** The shard waited for at most 30 s, since no gateway could tell a long call from a dead worker.

**Fix** (`running_calls.go` in `group` and `clientcore`). The worker announces such calls through its next gateway, which renews a record of at most 5 s on each of their shards. The next holder waits while that exists.

**Cost.** Up to three writes per second for each of those shards, after any end of a join during a call.
