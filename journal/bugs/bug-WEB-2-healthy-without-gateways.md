# WEB-2: a cluster that started without its gateways was healthy

- **State:** fixed
- **Test:** `TestClusterThatStartsWithoutItsGatewaysIsNeverHealthy` in `internal/catalog`

Found by an independent model tester. After a shutdown, only the brokers were started. `status` took the cluster for a new one that has never had a gateway, which is a warning.

The brokers now save with the events which roles the cluster's gateways have had, so the problem is the critical `no_gateway` from the start.
