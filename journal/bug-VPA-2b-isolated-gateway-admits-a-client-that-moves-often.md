# VPA-2b: an isolated gateway admits a client that has moved several times

- **State:** open
- **Test:** `TestClientsThatMoveTwicePreferADegradedGatewayToAnIsolatedOne` in `internal/testing/sim`
- **Known issue:** If one gateway is isolated and a client's only other one becomes degraded several times, the isolated one can admit that client, which then gets no messages until the isolation ends.

This is the cost of [VPA-2](bug-VPA-2-isolated-gateways-never-admit.md). It was found in 3 of 120 seeds of `TestClientsPreferADegradedGatewayToAnIsolatedOne`.

**Cause.** In the traced seed, the degraded gateway was healthy for 200 ms, and then moved its clients again 3 s after the previous move. The isolated gateway cannot tell that absence from a wait for silent gateways,
so it took their search for finished. They paused for 44 s. No fix was tried.
