# One record for a checkpoint's cursors

## Problem

A checkpoint had a record on each of the 1,024 shards. Each save read and wrote those whose cursors had moved, so a wide filter cost up to 2,048 log entries per second.
A shard that was lost took its own cursor with it, and a deletion was 1,024 separate steps.

## Options

| Option | Verdict |
|---|---|
| A group without members in one [coordinator](group-coordinator.md) | Not built. The outage of that one shard would stop all saves and the next start, and its loss would repeat the whole window. `TestSubSavesEveryFilterAtItsExitBesideAnUnavailableShard` requires that the other shards continue. A group's limits and its eviction do not suit checkpoints either |
| One home, and the shards' records while it is unavailable | Not built. Both mechanisms would stay for good, and each load would still read every shard |
| One record that gateways read, merge and swap | Not built. The instances of a partitioned service would invalidate each other's swaps, and each save would carry all cursors twice |
| A keyed record on three consecutive shards, which merge each change (chosen) | Three entries per save. Snapshots, inheritance, expiry, quotas and deletion marks apply as they are |

A save succeeds once all three homes have it, and a load takes the furthest cursors of those that answer within 1 s. So a successful save, also one that moves back, is what any load finds.
A confined filter has its own shard as its only home.

The rule against late saves is unchanged, since released SDKs implement its repetitions. Each cursor has a revision in the record, so the separate read is gone.
A revision per checkpoint would not do: a request for one partition must not vouch for a late one of another.

## The conversion

The old records stay until they expire, and apply to each shard for which no home has a cursor. So no step has to complete.

- A save that moves no cursor back first copies the old cursors that all homes lack. Otherwise a slower instance would move them back once.
  Copying those that *one* home lacks was wrong, as found by reading: a re-created home would get a cursor that a client had rewound.
- An upgraded shard refuses a write of an old record, which a gateway that has not heard of the finalization could still send.
- A deletion removes the old records after the homes have applied it.

`TestCheckpointKeepsItsCursorsThroughAFaultInItsConversion` kills the converting gateway or a leader at 16 times of the conversion.

## Costs

- The limit of 4,096 checkpoints counts per shard, as before, but a shard now has only a part of them. A subject's share of the memory still bounds the sum.
- Gaps behind the window are exact by a pin, which the first save of each connection renews: one more entry per shard, shared by the filters of 250 ms.
- A connection's first save of a new checkpoint still reads every shard, for the conversion.

## Review of the changed quota test

b2e62a23 made the 4,095 saves of `TestFiltersAndCheckpointsAreBoundToTheToken` concurrent. A model that had not written the change read it. The count, the timeout and the exact limit were kept,
but it was looser in one point: a refused `Subscribe` could now satisfy the check for `ErrSubjectQuota`, which only the save could before. That is closed again.
