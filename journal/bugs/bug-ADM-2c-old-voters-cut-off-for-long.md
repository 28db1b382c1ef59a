# ADM-2c: old voters that stay cut off from the rebuilt catalog for 30 s acknowledge publishes

- **State:** open
- **Outcome:** no fix is possible
- **Test:** `TestRecreationWithoutASurvivorProceedsAfterTheTimeout` in `internal/catalog/control`
- **Known issue:** If most old voters start with their directories after `recover --catalog`, and reach no other broker for 30 s, they acknowledge publishes that are then lost. So are the bans and rules that they confirm at any time before that contact. Empty the named brokers' directories before they start.

What remains of [ADM-2b](bug-ADM-2b-old-voters-acknowledge-publishes.md).

## Why no fix is possible

Take five brokers, and two histories.

1. All lose power. A, B and C start again, and D and E never do.
2. A, B and C fail, and `recover --catalog` on D declares them lost. They start with their directories, behind a partition.

A, B and C read the same disks and get the same messages in both, so they act alike. In the first they must serve the shards that have all their members there, without an operator. So they do in the second.
A timeout only chooses how long the partition must last. An unlimited one would let one host that fails to boot block every shard after a power cut.

A lease does not help either, since A, B and C are most of the machines and most of the voters, and would renew it for each other.
