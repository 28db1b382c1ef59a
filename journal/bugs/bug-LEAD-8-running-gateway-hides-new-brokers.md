# LEAD-8: after a restore, a gateway that kept running isolates the brokers that join

- **State:** fixed
- **Test:** `TestBrokerThatJoinsAfterARestoreIsDialed` and `TestLowerDirectoryKeepsTheAddressesOfTheHigher` in `internal/peer/link`

An independent model tester rolled the brokers' volumes back while a gateway ran, and added three brokers. After 25 s, 4 to 10 of 16 shards were still moving, in 3 of 3 runs. With a restart of the gateway, they got their replicas.

**Cause.** The gateway's directory of brokers had a higher version than the restored catalog's. Nodes adopted any higher version from a peer and ignored lower ones, so they dialed no new broker.

**Fix.** A restore restarts the brokers, so the abandoned directory lists only processes that have ended. A directory that lists the node itself or a broker with a session now replaces one that does not, whatever their versions
(`peer/link/directory.go`). A node that takes a lower version keeps dialing the addresses of the higher one, whose brokers may only be unreachable. No frame has changed.
If a broker has outlived the restore, it is a [witness](bug-ADM-3b-exact-restore-keeps-its-vote.md), and the rebuild issues a higher version.

**Rejected.** The catalog could raise its version above any that a node reports. Two catalogs of one cluster would then outbid each other, and that needs a new log entry, so it would wait for `finalize`.

The first test had listed the same processes in both directories, which no restore does. It now gives the abandoned one other IDs, and also tries equal versions.
The tester's script passes `--restored`, after which the brokers now wait for `recover --catalog`. Without that flag, its cluster had an isolated node and 6 moving shards before the fix, and settled with it (one run each).
