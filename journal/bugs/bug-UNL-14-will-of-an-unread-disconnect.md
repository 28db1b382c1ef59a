# UNL-14: a will follows a DISCONNECT that its gateway could not act on

- **State:** open
- **Test:** `TestPublishOfTheNextConnectionLeavesAWillToItsPausedGateway` in `internal/gateway/mqtt`
- **Known issue:** A will follows a normal DISCONNECT if its gateway is paused or cut off, and the client meanwhile publishes on another gateway, or the silence lasts for 10 s. The same holds if the gateway dies first. The will still precedes the client's later messages. A Will Delay Interval on a persistent session hides it.

The rest of [LED-1](bug-LED-1-will-follows-a-disconnect-after-a-pause.md). [Presence](../mqtt-presence.md#options) has the options.

## Why no fix is possible

Take two histories: a gateway is paused with a DISCONNECT in its socket, or its machine has lost power without one. The other nodes receive the same in both, which is nothing, and no MQTT packet of the next connection says how the last one ended.
The second history needs the will, before the client's next message, and that message must be stored within 2 s. So the will is published by then, and therefore in the first history too.
If the gateway dies before it has read the DISCONNECT, no copy of it exists at all.

Each way out breaks a stronger promise. Waiting for the gateway pauses every phone of a dead machine, and no finite wait covers every pause. Dropping the will loses it at each power cut. Publishing it later marks a connected phone as offline.

The [exit proof](../exit-proof.md) tells a killed process from a paused one, but not a paused one from a machine without power. It lets a silent client leave its will to the gateway for 10 s instead of 5 (`TestSilentClientLeavesAWillToItsGatewayThroughALongPause`).
