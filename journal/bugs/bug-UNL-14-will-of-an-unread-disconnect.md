# UNL-14: a will follows a DISCONNECT that its gateway could not act on

- **State:** open
- **Test:** `TestPublishOfTheNextConnectionLeavesAWillToItsPausedGateway` in `internal/gateway/mqtt`
- **Known issue:** A will follows a normal DISCONNECT if its gateway is paused or cut off, and the client meanwhile publishes on another gateway, stays there for 5 s, or stays away for 10 s. The same holds if the gateway dies first. The will still precedes the client's later messages. A Will Delay Interval on a persistent session hides it.

The rest of [LED-1](bug-LED-1-will-follows-a-disconnect-after-a-pause.md). To the other nodes, a silent gateway with a DISCONNECT in its socket looks like a dead one without.
The will of the second must precede the client's next message, and that message must not wait for long. [Presence](../mqtt-presence.md#options) has the options, and what a proof of death would change.
