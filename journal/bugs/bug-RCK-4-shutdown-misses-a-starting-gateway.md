# RCK-4: `shutdown` did not drain a gateway that had just started

- **State:** fixed
- **Tests:** `TestShutdownDrainsAGatewayThatTheCatalogDoesNotList` in `internal/node/admin`, `TestStartingNodeIsNamedByAShutdownOrWaitsForItsEnd` in `internal/catalog`

Found by an independent model tester. The command drained the nodes that the catalog listed at its start. Clients moved to a gateway that started just then, and a group
repeated the 17 to 111 calls whose acknowledgments the stop had refused.

Each node starts by asking a broker for the cluster. A broker that the command has drained says so, and the node then admits no client. Every broker also names the nodes
that have asked it within a minute, and the command drains those before it starts the saves. One of the two holds for each start. A node that stops answering counts as
drained only after 5 s.

| Rejected option | Why |
|---|---|
| A drain phase in the catalog | A gateway serves clients before it has a session with the catalog, so every start would have to wait for one |
| Brokers make their gateways drain | A process that an earlier shutdown has left behind (DUR-6) would close the next cluster's gateways for good |
