# What a re-created shard keeps

## Problem

After the loss of more than f replicas, a shard started its new generation empty. Its messages stayed readable on the survivors, but its retained
messages, MQTT sessions, wills and checkpoints were lost, although a survivor held them: 0 of 200 retained messages remained with three brokers.

## Options

| Option | Why not |
|---|---|
| Make the survivor the only founder, with its state as the first snapshot | The catalog must know the commit indexes, and the shard is blocked again if that broker dies. |
| Each founder copies the state from a survivor | They diverge if the survivor dies in between. |
| Merge the old entries while new writes run | Needs a tombstone for each deletion, and a client that connects early is told that it has no session. |
| Merge all survivors | Brings back what the most advanced one has deleted. |

None of these was built. The choice: the leader asks each survivor for its (generation, commit index), and appends the best one's entries to the log in parts
of 64 KiB. It refuses writes until it has applied the last part, and a new leader starts over. The log makes the replicas equal, and a snapshot needs one more flag.

A survivor's uncommitted log tail is not used. Some of it was acknowledged, but the survivor cannot tell which part.

A survivor that dies after it has confirmed the fence would block the shard for good, so the leader waits 30 s for it, or until its name has a new process.

## Numbers

Three brokers and 1,024 shards, on a machine with a load average of 27; two brokers are killed and restarted. One run each.

| Retained messages of 500 bytes | From the restart until 3,000 topics accept a publish | Retained messages afterwards |
|---|---|---|
| 0 | 2.4 s | |
| 200,000 | 4.7 s | 200,000 |

## What failed

- An inherited session can be older than its last connection. The next connection then reused that one's range of publish counters, and the topic's
  shard, which had lost nothing, took its publishes for duplicates. An inherited record's version now has a flag, on which the gateway skips 1,024 ranges.
  It also drops the QoS 2 receipts: a released one hid the next publish with its packet identifier.
- A will whose lease was nearly over would be published before its live connection could renew it, so an inherited will has at least 5 s.
