# K3: `recover` of brokers that are cut off but running loses what they still acknowledge

- **State:** open
- **Outcome:** no fix is possible
- **Test:** `TestRecoverOfRunningBrokersLosesWhatTheyAcknowledge` in `internal/catalog/processtest`
- **Known issue:** If `hivelane recover` names more than f running brokers of a group that are cut off together with a gateway, they go on acknowledging publishes that the new generation lacks. Starting copies of their data directories has the same effect, if those are block-level copies, or were made before `finalize` without the files' times.

From the project's earlier records. The test reproduces it on real processes, in three of three runs: two brokers and a gateway are cut off, `recover` declares them lost, and they acknowledge a message that
a subscriber on the other side never gets.

## Why no fix is possible

Compare two executions on five brokers, of which A and B form a majority of one group.

1. The three others crash. That group has lost one replica, so A and B must go on acknowledging, for any length of time and without the catalog (B10, O5).
2. A partition separates A and B from the three others, and an operator runs `recover A B` there.

A and B receive the same packets in both, so they acknowledge in the second too. Likewise, the three others receive the same packets as if A and B had been destroyed, in which case `recover` must succeed (O14).
A lease from the catalog would fence A and B, but would stop every shard when the catalog is down, which breaks the first promise.

Giving up O5 would not suffice. With three brokers, A and B are also the catalog's majority and would renew their own lease. They must outlast the crash of C (B2, B10), and `recover --catalog` must work on C alone (O15).

Nor can the messages be delivered after the partition, which may never end. A subscriber of the new generation has passed their positions (B4), and a copy at another position breaks G5.

A block-level copy of a directory has the same bytes and metadata as a volume that has moved with its broker's restart. That restart must re-create the shards unaided (O13), so the copy does too.

What can be known is already used: the command refuses a broker to which any reachable broker or gateway has a link, and an isolated gateway sends its clients away.
