# SAT-2: link handshakes have no admission, and a large fleet's recovery is unverified

- **State:** open
- **Test:** `TestCatalogRequestPassesABurstOfLinkHandshakes` in `internal/catalog`
- **Known issue:** A [fleet of 318 hosts](../../docs/capacity.md#faults) with little free CPU time did not recover from the loss of a zone, and formed a cluster only when its hosts started gradually. Two causes are fixed, but that run was not repeated. The TLS handshakes of links still have no admission, so hundreds of them at a slow broker make its catalog's connections time out. Start a large cluster's hosts gradually, and leave them free CPU time.

[catalog-overload.md](../catalog-overload.md) has the two fixed causes, the remaining suspects and the run that would verify the fixes.

**Cause.** Only the catalog's requests need a slot of the peer port. When a broker starts, every node dials it, and all those handshakes share its processor with those of Raft, whose dials time out after 1 s.
With 409 processes and founders that had 4% of a core, the cluster was created, and then the founders lost their links and their catalog sessions.

**The test** queues 160 handshakes of 25 ms at a real peer port, and dials as a voter behind them. It covers that mechanism, and says nothing about the fleet.

**Also open.** A broker that has no file descriptor when it writes a Raft snapshot, its identity or a whole new log still reports a failed disk, until it has one again.

**Next.** Give links and trunks slots of their own, with a refusal that their dialers take for neither a crash nor a timeout.
