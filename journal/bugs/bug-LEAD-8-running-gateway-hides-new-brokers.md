# LEAD-8: after a restore, a gateway that kept running isolates the brokers that join

- **State:** open
- **Test:** `TestBrokerThatJoinsAfterARestoreIsDialed` in `internal/peer/link`
- **Known issue:** If a gateway keeps running while the brokers are restored from volume snapshots, brokers that join later can stay without links, and `status` blames their network. Stop the gateways too before a restore.

An independent model tester rolled the brokers' volumes back while a gateway ran, and added three brokers. After 25 s, 4 to 10 of 16 shards were still moving, in 3 of 3 runs. With a restart of the gateway, they got their replicas.

**Cause.** The gateway's directory of brokers has a higher version than the restored catalog's. Nodes adopt any higher version from a peer and ignore lower ones, so they dial no new broker.

**Untried.** Directories could be ordered by the catalog's timeline first, or the catalog could raise its version above any that a node reports. The test runs the nodes' links with the directories of that case and no catalog, so the second fix would need a test with one.
