# VPA-2b: an isolated gateway admits a client that has moved several times

- **State:** fixed
- **Test:** `TestClientsLeaveAnIsolatedGatewayOnceAnotherReturns` and `TestClientsThatMoveTwicePreferADegradedGatewayToAnIsolatedOne` in `internal/testing/sim`
- **Change:** A client that an isolated gateway has admitted moves once another gateway accepts it. Meanwhile a service dials about once per second, and a phone backs off to its keepalive. It needs the new SDK and gateways.

This was the cost of [VPA-2](bug-VPA-2-isolated-gateways-never-admit.md). It was found in 3 of 120 seeds of `TestClientsPreferADegradedGatewayToAnIsolatedOne`.

**Cause.** In the traced seed, the degraded gateway moved its clients twice within 3 s. The isolated gateway cannot tell that absence from a wait for silent gateways, so it admitted them, and they paused for 44 s.
An admitted client never searched again. So one whose other gateway was merely down for a few seconds stayed too.

**Fix** (`clientcore/isolation.go`). The welcome and the pongs report the isolation. The client keeps that connection and looks for a replacement.
Periodic moves by the gateway were rejected, since they would turn refused publishes into unknown ones.

Both scenarios pass for 200 seeds. On real processes, with one gateway cut off and the other down for 8 s, none of six consumers had resumed 12 s after its restart. Now all do within 1.3 s.
