# The CPU time of one publish

## A lone broker does not prefer itself

[Lanes](lanes.md) made every gateway use the replica on its own host. On six hosts with one node each, that replica is the node itself, and no link becomes idle.
But all three replicas then have readers, so the secondary follower gets no batches and both followers report each entry at once.
That took 11% more time in Go on `backend.toml`. A node now uses the lanes only if its host has another broker.
