# K18b: a drain that times out repeats a call whose result is not reported

- **State:** open
- **Test:** `TestDrainThatTimesOutRepeatsNoCall` in `internal/gateway/group`
- **Known issue:** A call that is still running 1 s before a gateway's `--shutdown-timeout` is repeated if its member uses MQTT, or cannot join again within 30 s because it reaches no gateway or runs a longer call. Set that timeout above the longest call.

The rest of [K18](bug-K18-drain-timeout-repeats-call.md), [K18c](bug-K18c-leaving-member-sends-no-report.md) and [K18d](bug-K18d-long-call-overlaps-its-repeat.md). The message is unacknowledged, so W1 permits a repeat, and W3 excludes such calls.

## Why a part of it has no fix

This is reasoning; nothing was built. Without a result, the gateway can only repeat the message or drop it, and a drop would lose it whenever the call fails. An MQTT PUBACK names a packet of the closed connection, and trusting one on the next connection caused [GRP-1](bug-GRP-1-late-puback.md).
A worker that reaches no gateway cannot be told from a dead one.

The third case could be fixed, by a new frame that reports a call without a join while its member's other calls still run. That was not tried: such a repeat overlaps nothing, and breaks no promise.
