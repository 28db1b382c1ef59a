# K18: a drain that times out runs a group's call twice

- **State:** open
- **Test:** `TestDrainThatTimesOutRepeatsNoCall` in `internal/gateway/group`
- **Known issue:** A call that is still running 1 s before a gateway's `--shutdown-timeout` is repeated on another member. Set that timeout above the longest call.

From the project's earlier records.

O24 requires the exit at the timeout, and the call's result can then no longer arrive. The gateway can repeat the message or drop it, and a drop would lose it whenever the call fails. W3 excludes such calls.

One fix is left for SDK members and was not tried: the worker could report the result through its next gateway, with its fencing token, while the shard waits. MQTT has no way to say that.
