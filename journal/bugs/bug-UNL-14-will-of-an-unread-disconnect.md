# UNL-14: a will follows a DISCONNECT that its gateway could not act on

- **State:** open
- **Outcome:** no fix is possible
- **Test:** `TestPublishOfTheNextConnectionLeavesAWillToItsPausedGateway` in `internal/gateway/mqtt`
- **Known issue:** A will follows a normal DISCONNECT if its gateway is paused or cut off, and the client meanwhile publishes on another gateway, or the silence lasts for 10 s. The same holds if the gateway dies first. The will still precedes the client's later messages. A Will Delay Interval on a persistent session hides it.

The rest of [LED-1](bug-LED-1-will-follows-a-disconnect-after-a-pause.md). [Presence](../mqtt-presence.md#options) has the options.

## Why no fix is possible

Take two histories, which are equal until the time T.

1. At T, gateway A is paused for longer than 2 s. The client's DISCONNECT arrives in its socket.
2. At T, the machine of A loses power. The client sends no DISCONNECT.

In both, the client then connects to gateway B, and sends the same CONNECT and the same PUBLISH. No MQTT packet says how an earlier connection ended.
No node gets a packet from the process of A after T, so B and the brokers have the same input in both, and act alike until A resumes.
The second history requires the will (MQTT-3.1.2-8), before the client's next message, and that message must be stored within 2 s. So the will is published by then in the first history too, which forbids it (MQTT-3.14.4-3).

The kernel of a paused process still answers, but a partition at T silences that too. The argument holds for any finite limit in place of 2 s.
If the gateway dies before it has read the DISCONNECT, no copy of it exists at all.

Each way out breaks a stronger promise. Waiting for the gateway pauses every phone of a dead machine, and no finite wait covers every pause. Dropping the will loses it at each power cut. Publishing it later marks a connected phone as offline.

The [exit proof](../exit-proof.md) tells a killed process from a paused one, but not a paused one from a machine without power. It lets a silent client leave its will to the gateway for 10 s instead of 5 (`TestSilentClientLeavesAWillToItsGatewayThroughALongPause`).
