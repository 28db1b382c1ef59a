# DSN-3b: `status --wait` succeeds through a node that has not joined

- **State:** fixed
- **Test:** `TestStatusWaitsUntilTheAskedNodeHasJoined` in `cmd/hivelane`

Found in the runs of [DSN-1b](bug-DSN-1b-late-return-on-capped-links.md) on real processes. In about 1 of 25, `hivelane verify` ended with "connection reset by peer" right after `status --wait` had succeeded on the same gateway.

**Cause.** A node passes on the catalog's status before it has joined. That status omits the node, so it can be healthy and settled. In one traced run, the gateway joined 0.26 s after the client's attempt, which it had reset as [DSN-3](bug-DSN-3-unjoined-host-holds-clients.md) requires.

**Fix.** Once the cluster is settled, the command also waits while the node's `/readyz` says that it has not joined. No other reason of that probe delays it. The cost is one request.
