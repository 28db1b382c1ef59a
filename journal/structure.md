# Layout, assertions and logic written once

A review of bc64e2f found 39 sibling packages, three assertions in the data path, and several mechanisms written two to four times.

| Change | Result |
|---|---|
| Packages nested by tier, in one commit without code changes | The layer table of the layout test shrank to directories. |
| `link.Session` in place of `*link.Peer` | An interface has 16 bytes, which pushed an egress topic from 256 to 264 bytes and into a fifth cache line. The size test caught it, one commit late. The topic now holds a `unique.Handle`. |
| One running time in `stream.Clock` | It replaces the link detector's lateness, the gateway's suspended timeouts and the replica set's capped clock. The driver knows when it meant to wake, so it needs no limit per step. The leader's tick counts stay: they also pace its probes. |
| One backoff | Link dials and catalog sessions use `timer.ComputeBackoff`. Ingress keeps its shift, which lengthens a timeout and must have no jitter. |
| Assertions in `replica` and ingress, full scans under `invariants` | No seed violated one. |

## A bug that the backoff exposed

The new backoff draws other random numbers, and `TestSnapshotKeepsTheLastCopyInAFollowersLog` failed at seed 2: a subscriber never received a
1 MiB message over a 1 MiB/s network. The answer delayed its replica's heartbeats, so the replica looked slow, the fetch moved to the next
replica, and so on forever. A request is now abandoned once at most, and `TestLargestMessageIsFetchedOverASlowNetwork` fails without that.

## A panic in apply

Every replica applies the same entry, so a deterministic panic would end 2f+1 brokers, and with them a majority of other groups.

| Option | Verdict |
|---|---|
| Crash | Loses the messages of shards that have no fault. |
| Recover, answer "invalid" and continue | The state is half changed, so later answers could be wrong. |
| Recover and fence the replica | Chosen. The shard refuses publishes, the catalog re-creates it, and subscribers get a gap notice. |

A replica that halts alone is not replaced until its broker restarts. The prefetcher reads entries outside the recovery.

## Not done: the catalog's two encodings

The first exchange (JSON) carries the version negotiation, and sessions and the Raft log (gob) are released formats too. A single encoding
would be a third one beside those two for a whole release. `DirectoryID` and `DirectoryVersion` keep their names for the same reason: gob matches fields by name.
