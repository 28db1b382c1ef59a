# OPS7-3: commands acted on whichever process had a listed node's address

- **State:** fixed
- **Test:** `TestCallReachesOnlyTheListedNodeOfItsCluster` in `internal/node/admin`

Found by an independent model tester. A stopped host joined another cluster at its old address, before its removal from the first. A purge of the first cluster then removed
28 of 100 retained messages of the second, and a shutdown ended that host. Within one cluster, a replacement at a dead node's address was counted twice.

A call between nodes had only an address. It now has the recipient's name and the cluster's ID, also through a relay, and any other node refuses it. Calls of the previous
release have neither, and are accepted.
