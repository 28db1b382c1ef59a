# K18b: a drain that times out repeats a call whose result is not reported

- **State:** fixed
- **Test:** `TestDefaultDrainOutlastsAPermittedCall` in `cmd/hivelane`, and `TestGatewayWarnsOnceOfAGroupWhoseCallsCanOutlastADrain` in `internal/gateway/group`
- **Change:** `--shutdown-timeout` is 75 s instead of 20 s, so a planned restart repeats no call that the default timeouts permit.

The rest of [K18](bug-K18-drain-timeout-repeats-call.md), [K18c](bug-K18c-leaving-member-sends-no-report.md) and [K18d](bug-K18d-long-call-overlaps-its-repeat.md). The message is unacknowledged, so W1 permits a repeat, and W3 excludes such calls.

**Cause.** Two defaults contradicted each other: a call could take 30 s, and a drain waited 19 s. The 20 s had been chosen to fit into Kubernetes' default grace period of 30 s.

**Fix.** The drain is longer, the Kubernetes files have grace periods that cover it, and a gateway logs a member whose timeout exceeds it. The systemd unit already had no limit.
The first plan was 45 s. But an MQTT member's timeout is its Keep Alive, which Paho, MQTT.js and Mosquitto set to 60 s, and MQTT members are the ones that cannot report a result later.
A drain still ends when its clients have left, so the longer timeout costs time only while a call runs.

**What remains is a limit.** A call that is still running at the end of a drain is repeated after its timeout, unless the SDK reports it (`TestCallThatOutlastsADrainIsRepeatedOnlyAfterItsTimeout`). That needs a raised timeout, or an MQTT member
that has received several messages whose calls add up to more than the drain. Without a result, the gateway can only repeat the message or drop it, and a drop would lose it whenever the call fails.
An MQTT PUBACK names a packet of the closed connection, and trusting one on the next connection caused [GRP-1](bug-GRP-1-late-puback.md).
