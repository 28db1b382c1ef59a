# VPA-1: isolated gateways pause the shards that keep their majority

- **State:** fixed
- **Test:** `TestIsolatedGatewaysServeTheShardsThatKeepTheirMajority` in `internal/testing/sim`
- **Change:** After the loss of most hosts, the shards that keep their majority resume within 2 s, as in 8b2de0e.

A regression of [K40](bug-K40-clients-stay-on-isolated-gateway.md), never released. Found by an independent model tester: after three of five hosts failed, topics with two replicas on the other two paused for 2.5 to 3.8 s.

**Cause.** Both remaining gateways were isolated, and so rejected each client for 2.5 s, although they served those shards.

**Fix.** That time applies only to a gateway that reaches no leader, or knows of a node that reaches more brokers. Any other rejects for 500 ms.

**Cost.** A minority of hosts that has leaders cannot tell a partition from the others' failure. If every gateway beyond such a partition is degraded, a client can stay on the minority's side, as in 8b2de0e.
