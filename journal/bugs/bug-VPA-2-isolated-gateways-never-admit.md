# VPA-2: isolated gateways never admit a service that also lists silent ones

- **State:** fixed
- **Test:** `TestIsolatedGatewayAdmitsAClientThatReturnsRarely` in `internal/testing/sim`
- **Change:** An isolated gateway admits a client that finds no better one, however long that client waits for silent gateways between its attempts.

A regression of [K40](bug-K40-clients-stay-on-isolated-gateway.md), never released. Found by an independent model tester: with eight of ten listed hosts silent, no client resumed within 60 s.

**Cause.** A gateway restarted a service's search after an absence of 1.5 s. Dials to silent servers take longer, so each attempt began a new search.

**Fix.** Each restart quadruples the absence that the next one needs, so a search ends for any interval between attempts. A gateway that still has leaders restarts none ([VPA-1](bug-VPA-1-isolated-gateways-reject-for-too-long.md)).

The tester's clients now resume after 8.6 s, against 7.7 to 12.4 s on 8b2de0e. That wait for several silent gateways in a row is [K44](bug-K44-pauses-add-up.md).

**Cost.** The isolated gateway can admit a client that others move many times, which then [moves on](bug-VPA-2b-isolated-gateway-admits-a-client-that-moves-often.md).
