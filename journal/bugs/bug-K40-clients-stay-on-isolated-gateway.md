# K40: clients move from a degraded gateway to an isolated one, and stay there

- **State:** fixed
- **Test:** `TestClientsPreferADegradedGatewayToAnIsolatedOne` in `internal/testing/sim`
- **Change:** SDK clients prefer a degraded gateway to an isolated one. If every listed gateway is isolated from all leaders, a client is admitted after 2.5 s instead of 0.5 s.

From the project's earlier records: clients paused for 22.7 s in one run of `clone-partition`, in which the only connected gateway was degraded. Two more runs on the released build did not show it.
The simulator does, without any broker's failure: with one gateway cut off and the other delayed, the isolated one had 17 subscriptions after 8 s.

A degraded and an isolated gateway both rejected a client for 500 ms, and the first to admit it kept it, since clients are moved once per change of the state. A gateway also remembered a rejection for as long as it was unhealthy, and
so admitted a returning client at once.

An isolated gateway now rejects for 2.5 s, which outlasts a degraded one's rejection and the SDK's redial delays. A client that returns after more than its longest redial delay is rejected anew. The test passes for 200 seeds.
