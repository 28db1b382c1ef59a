# UNL-14: a will follows a DISCONNECT that its gateway could not act on

- **State:** open
- **Test:** `TestPublishOfTheNextConnectionLeavesAWillToItsPausedGateway` in `internal/gateway/mqtt`
- **Known issue:** A will follows a normal DISCONNECT if its gateway is paused or cut off, and the client meanwhile publishes on another gateway, or the silence lasts for 10 s. The same holds if the gateway dies first. The will still precedes the client's later messages. A Will Delay Interval on a persistent session hides it.

The rest of [LED-1](bug-LED-1-will-follows-a-disconnect-after-a-pause.md). To the other nodes, a silent gateway with a DISCONNECT in its socket looks like a dead one without.
The will of the second must precede the client's next message, and that message must not wait for long. [Presence](../mqtt-presence.md#options) has the options.

The [exit proof](../exit-proof.md) tells a killed process from a paused one, so a silent client now leaves its will to the gateway for 10 s instead of 5 (`TestSilentClientLeavesAWillToItsGatewayThroughALongPause`).
It does not tell a paused gateway from a machine without power. If the first publish waited for the verdict, each power cut would pause its phones for those 10 s. That was not built.
