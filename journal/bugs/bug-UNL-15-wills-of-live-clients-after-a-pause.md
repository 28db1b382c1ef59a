# UNL-15: a pause of 8 to 10 s published the wills of connected clients

- **State:** fixed
- **Test:** `TestPauseBelowTheHolderTimeoutPublishesNoWill` in `internal/gateway/mqtt`

An independent model reviewer paused a gateway for 9 s, and got 34 to 47 wills of its 100 connected phones.

**Cause.** The 10 s counted from the last keepalive, which can be 2 s before the pause.

**Fix.** They count from the first missed keepalive; see [presence](../mqtt-presence.md).

**Cost.** A dead gateway's wills come 2 s later. A longer pause still counts as a death, and the gateway then closes those connections, so that the clients publish their state again.
A backlog of handshakes that outlasts the 30 s of a storm is part of [PHO-14](bug-PHO-14-will-during-another-gateways-backlog.md).
