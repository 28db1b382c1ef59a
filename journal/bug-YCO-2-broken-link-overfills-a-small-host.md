# YCO-2: with one broken link to a small host, the others store more than it can hold

- **State:** open
- **Test:** `TestSmallHostWithOneBrokenLinkCanCatchUp` in `internal/testing/sim`
- **Known issue:** If a host with less memory per replica is cut off from only some of the others while clients fill the cluster, some of its replicas can stay incomplete until messages expire. Give all hosts equal memory.

What remains of [K26](bug-K26-small-broker-falls-behind.md), found by an independent model tester. In three runs, 7 to 14 of 64 shards stayed under-replicated after the link had healed.

By reading, only a leader that lacks the link announces its shards' sizes. So no broker has the sum of all of the small host's shards.

A fix is untried. A linked leader could announce its sizes too, and use the larger of the estimate and the real credit.
