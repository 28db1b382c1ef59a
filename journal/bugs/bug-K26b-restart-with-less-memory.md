# K26b: a broker that restarts with too little memory leaves shards without redundancy

- **State:** open
- **Outcome:** no fix is possible
- **Test:** `TestBrokerThatRestartsWithLessMemoryLeavesNoShardUnderReplicated` in `internal/catalog/control`
- **Known issue:** If a broker restarts with a `--memory-limit` too low for its replicas, and no other machine has room, some shards lack a replica until messages expire or are purged. `status` reports `no_room`.

What remains of [K26](bug-K26-small-broker-falls-behind.md), found in a review of the documents. It was reproduced in the controller's harness, where a spare machine with room takes those replicas.

**No fix is possible.** The messages were acknowledged before anyone knew the lower limit. With 2f+1 machines, each must hold all of them. G8 forbids evicting one, X19 exceeding the limit, and B1 a second replica on another machine.
