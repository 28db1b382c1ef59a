# SAT-2: handshakes kept a large fleet from recovering from a zone's loss

- **State:** fixed
- **Test:** `TestCatalogRequestPassesABurstOfLinkHandshakes` in `internal/catalog`, and `TestDialsOfADeadHostBackOffInALargeFleet` and `TestRestartedSiblingsDoNotTradeTrunksUntilTheyHaveRegistered` in `internal/peer/trunk`
- **Change:** A link needs a slot before its TLS handshake, handshakes alternate with the event loop, and dialers back off after a refusal.

A fleet of 720 TLS nodes with 3.4 million phones did not recover from the loss of a zone. The same nodes with only idle clients did not either.

**Cause.** Every node dialed the restarted hosts, whose handshakes had no bound and stalled their event loops. A sibling then took the stalled node's trunks over, with a hundred more handshakes, which stalled further nodes.

[catalog-overload.md](../catalog-overload.md#the-runs-on-a-fleet) has the runs, the other causes and the fixes.

**Not verified.** The run with the phones was not repeated. The fix ran with idle clients and 500 publishes per second.
Gateways on saturated CPUs can still fail to recover ([SAT-1](bug-SAT-1-shared-cpus-stay-saturated.md)).

**Unchanged.** A broker that has no file descriptor when it writes a Raft snapshot, its identity or a whole new log cannot vote until it has one again. It reports that as a failed disk, with the error "too many open files".
