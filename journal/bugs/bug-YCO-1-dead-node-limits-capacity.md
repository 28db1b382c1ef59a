# YCO-1: the last node of a failed host limited the cluster to its own memory

- **State:** fixed
- **Test:** `TestAbsentBrokerSharesItsReplicasWithItsAbsentSiblings` in `internal/broker`
- **Change:** None: no release had this bug.

Found by an independent model tester, against the fix of [K26](bug-K26-small-broker-falls-behind.md). After the four nodes of one host had failed in turn, publishes were refused at 73 MiB instead of 261 MiB.

The repair had moved the host's replicas to its last node, whose limit then applied to all of them. An unreachable broker now counts at most its even part of the replicas of its machine's unreachable brokers.

`dead_host_limits_capacity.py` exits with 0 for both of its triggers and its control.
