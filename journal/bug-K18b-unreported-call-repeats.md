# K18b: a drain that times out repeats a call whose result is not reported

- **State:** open
- **Test:** `TestDrainThatTimesOutRepeatsNoCall` in `internal/gateway/group`
- **Known issue:** A call that is still running 1 s before a gateway's `--shutdown-timeout` is repeated if its member uses MQTT, reaches no other gateway, or needs over 30 s more. Set that timeout above the longest call.

The rest of [K18](bug-K18-drain-timeout-repeats-call.md) and [K18c](bug-K18c-leaving-member-sends-no-report.md). The message is unacknowledged, so W1 permits a repeat, and W3 excludes such calls.

Without a result, the gateway can only repeat the message or drop it, and a drop would lose it whenever the call fails. An MQTT PUBACK names a packet of the closed connection, and trusting one on the next connection caused [GRP-1](bug-GRP-1-late-puback.md).

**Not tried, for a call of over 30 s.** Its repeat can overlap it, against W1. The shard could wait for the member's remaining timeout, up to half a window. But the gateway cannot tell a long call from a dead worker,
and the SDK reports no failed call. Both would then stop the shard for minutes, in which a backlog or messages under a retention rule would expire. A safe fix needs a frame by which a worker that is no member says that its call still runs.
