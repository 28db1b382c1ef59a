# OPS-5: with `--broker-cores`, one crash takes every host out of the load balancer

- **State:** fixed
- **Test:** `TestHostWithBrokerCoresStaysReadyWithoutTheCatalog` in `internal/node/supervisor`
- **Change:** A host with `--broker-cores` stays ready through a change of the catalog's leader, as a host with all roles on each node does. This needs no `finalize`.

Found by an independent model tester. After the crash of the host with the catalog's leader, both other hosts answered `/readyz` with 503 until it returned, although they acknowledged publishes.

A broker without another role lost its readiness with its catalog session, the next check needed a healthy cluster, and the host needs all of its nodes.
The supervisor now tells its nodes whether the host serves clients. Such a host's brokers stay ready once they have been.

The same rule now covers a differing `--retention`, `--shards` or `--replicas`, which `status` still lists. A broker that restarts is still not ready until the cluster can
lose another broker, because rolling restarts rely on that. This takes out only the host on which a node has restarted.

`broker_cores_crash_fails_every_readyz.py` exits with 0, as do its control and its run with `HOST_COUNT=5`.
