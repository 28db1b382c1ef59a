# CLI9-9b: MQTT.js drops a queued retry request whose PUBACK it has sent

- **State:** open
- **Outcome:** no fix is possible
- **Test:** `TestRetryRequestThatItsClientDropsInAReplayIsHonored` in `internal/gateway/mqtt`
- **Known issue:** An MQTT.js group member that asks for retries with `client.publish`, and also publishes above QoS 0 on that client, holds its requests back after a reconnect. A failed message is lost if that connection breaks too while the client sends what it had queued offline, if its gateway dies or the dead letter cannot be stored, or beyond 4,096 messages or 4 MiB in that time. Send the request as the manual's worker does, or publish through a second client.

What remains of [CLI9-9](bug-CLI9-9-retry-request-after-its-puback.md), which has the failed attempts. The manual's worker no longer has the cause. The outcome concerns programs that still use `client.publish`, as the manual of 9bf675b9 did.

## The manual's worker

In MQTT.js 5.18.1, `publish` queues while the store is replayed, and a PUBACK goes straight to `_sendPacket`. The worker now passes its request to `_sendPacket` too. The two packets then have one path, also while offline, so no sub-case can occur, at a gateway of any release. `TestManualsMQTTJSWorkerLosesNoRetryRequestInAReplay` runs the manual's text, and lost its message with the earlier one.

The method is private. If a later version lacks it, the handler throws before `done()`, so nothing is acknowledged. The public interface has no equivalent, by its source:

| Option | Result |
|---|---|
| Await the request before `done()` | A deadlock. The replay needs an answer, and MQTT.js reads none before `done()`. |
| `done(error)`, which omits the PUBACK | The delivery keeps its slot of the Receive Maximum for the rest of the connection. Freeing it needs a new kind of request, at which 9bf675b9 closes the connection. |
| `done(error)`, and `done()` once the request is written | The second call starts a second reader, so handlers overlap. |
| Close the connection if the request was queued | Each failure interrupts the replay, and counts against the other deliveries as a crash. |

## Programs that use `client.publish`

**A break in a replay without DUP flags.** The gateway receives a publish without the flag, a PUBACK and a close. It receives the same from a handler that has published its result and succeeded, and whose answer the break has cut off. The next connection repeats that publish in both cases, and a probe ([LAS9-2](bug-LAS9-2-unconfirmed-dead-letters-after-a-replay.md)) gets no answer in either. The topic has gone on by then, so the gateway can only give up the last calls of every such worker at each break, or of none.

**The gateway's death, a refused dead letter and the limit of the copies.** The message is safe in these only if its PUBACK is not applied before the replay ends. Without DUP flags, that is each PUBACK of every worker that publishes results. Such a worker shows no end while its topic waits, unless it is probed, and rumqttc closes its connection at a probe.

With DUP flags, the PUBACKs could wait for the probes. That was built with a timeout in their place, and removed (09d64b24). It was not built again. The probes queue behind the member's slow calls, so successful calls would time out, and the wait would have to end at the first publish from the offline queue, which is the first case again.
