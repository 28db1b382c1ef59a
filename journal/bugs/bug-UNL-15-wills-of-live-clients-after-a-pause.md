# UNL-15: a pause of 8 to 10 s published the wills of connected clients

- **State:** fixed
- **Test:** `TestPauseBelowTheHolderTimeoutPublishesNoWill`, `TestLongHandshakeBacklogPostponesAWillUpToALimit` in `internal/gateway/mqtt`

An independent model reviewer paused a gateway for 9 s, and got 34 to 47 wills of its 100 connected phones.

**Cause.** The 10 s counted from the last keepalive, which can be 2 s before the pause.

**Fix.** They count from the first missed keepalive; see [presence](../mqtt-presence.md).

**Cost.** A dead gateway's wills come 2 s later. A longer pause still counts as a death, and the gateway then closes those connections, so that the clients publish their state again.

A storm that outlasted its fixed 30 s had the same effect. A gateway now postpones its delayed wills again while it has a backlog of handshakes, by 5 minutes at most, which is also how long a flood of handshakes can withhold them.
The wills of a dead gateway still get only 30 s: see [PHO-14](bug-PHO-14-will-during-another-gateways-backlog.md).
