# ADM-14b: `clients`, `disconnect` and `ban` omitted a gateway that had just joined

- **State:** fixed
- **Test:** `TestClientsIncludeTheGatewaysThatTheCatalogDoesNotList` in `internal/node/admin`; `TestBanIsNotConfirmedByALinkedGatewayWithoutASession` in `internal/catalog`

A lead about `hivelane clients`, which succeeded without that gateway's connections. `disconnect`, `groups`, `topic` and the confirmation of a ban used the same list.

**Cause.** A gateway serves clients before it has a session with the catalog's leader, and only that session lists it, as in [ADM-14](bug-ADM-14-shutdown-omits-a-new-gateway.md).

**Fix.** A gateway that serves clients has links to the brokers. So a query also asks two brokers on different machines for their gateways (`admin/linked_gateways.go`), and the catalog's leader expects a ban's confirmation from its own.

**Cost.** Two more calls per query, in parallel with the others, which a broker that has just hung delays by 1 s. Brokers of the previous release do not answer them.
