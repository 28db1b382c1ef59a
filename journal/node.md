# The node process

## Garbage collector settings

The concern was that collections on a single-threaded loop would show in the p99. With `peak.toml` at scale 0.005, a broker
collected 3 times in 40 s and a gateway never did in steady state: retained messages are off the heap and the message path
allocates nothing. The node therefore sets neither `GOGC` nor `GOMAXPROCS`.

## Rolling restarts

SIGTERM hands over leaderships and moves clients before the process exits. Single runs under `hivelane verify --server`:

| Cluster | Longest delivery pause | Lost or refused |
|---|---|---|
| `hivelane dev` (5 brokers, 2 gateways) on a shared 32-core VM, 5,000 publishes/s | 39 ms | none |
| 3 brokers on one-core VMs with TLS, 500 publishes/s | 48 ms | none |

## Readiness of a local cluster

`hivelane dev` took `/readyz` on each admin port as proof that its node was up. A second `hivelane dev` on the same ports
printed "The cluster is ready", because the first cluster answered before the new nodes had exited. It now binds each admin
port once before it starts any node.
