# SES-6c: a closed CONNECT from a SYN cookie cannot be ordered

- **State:** documented, and no fault of the server: the publish was never acknowledged, and MQTT-3.1.4-6 forbids processing what follows a rejected CONNECT.
- **Test:** `TestClosedConnectOfUnknownAgeIsRejected` in `internal/gateway/mqtt`
- **Behavior:** Under SYN cookies without TCP timestamps, an MQTT client that publishes and closes before its CONNACK loses those unacknowledged publishes if its session's record shows a connection of the last 2 minutes. Without a record they are stored, even if they are late.

The cost of [SES-6b](bug-SES-6b-late-connect-from-a-syn-cookie.md), found by an independent model tester. At first every such connection was dropped; now only one that a recorded connection may have followed is.

## Why no fix is possible

An abandoned CONNECT and a prompt one that its client closes at once arrive as the same segments, and the kernel has no time for either. So no fix can tell them apart.
That of SES-6b stays, since its bug closed a live connection and put an old message after an acknowledged one.
