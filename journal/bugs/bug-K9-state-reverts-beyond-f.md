# K9: beyond f, retained messages, sessions and idempotency keys reverted without a notice

- **State:** fixed
- **Test:** `TestRetainedMessageFromBeforeALossIsMarkedUntilItIsReplaced` and `TestInheritedSessionDeliversItsBacklogAndEnds` in `internal/gateway/mqtt`; `TestUnknownKeyIsReportedAsPossiblyLostAfterARecreation` in `internal/gateway/httppublish`
- **Change:** Inherited state is marked until it is written again, and its readers are told. For retained messages, that needs `finalize`.

From the project's earlier records. It was reproduced in the deterministic harness. On real processes, 24 crashes of two of three hosts repeated six QoS 2 deliveries, each of which was first sent as the second host was killed.

## The fix

The lost writes cannot be recovered, as the rest of this file shows. But their loss need not be silent.

| Inherited state | Its reader gets |
|---|---|
| An MQTT session | Its backlog, and then Session Present = 0 |
| A retained message | `IsPossiblyStale` and a `lost` gap in the SDK; the user property `possibly_stale` in MQTT 5, and with positions a notice |
| Idempotency keys | For 2 minutes, the header `Hivelane-Deduplication: incomplete` with each key that the shard has not inherited |
| A checkpoint | Nothing: an older one only repeats messages |

A retained message's mark is one bit of its encoded content (`topic/possibly_stale.go`), which snapshots, later inheritances, pages and send queues already carry. Two other designs were dropped before they were built:

- A gateway could compare the message's generation with the shard's. That needs no state, but would also mark the messages after a restart that has lost nothing.
- A flag beside the content would have had to pass through every type between the shard and the client.

The SDK's gap was an ordinary one at first. That brought back [APP-1](bug-APP-1-presence-never-ready.md): the presence recipe subscribes again after a gap, and would have got this one forever.
It now has `IsBeforeSubscribe`, which released programs already ignore.

An MQTT 3.1.1 client is not told. Ending its session, as for a gap, would repeat at each SUBSCRIBE. [K9e](bug-K9e-lost-retained-message-without-a-mark.md) remains.

**Cost.** After a loss, `ReadRetained` returns an error beside its messages until all of them have been written again, although normally only those of the last 20 ms are stale.

## The writes cannot be recovered

A write is acknowledged once f + 1 replicas have it in memory. If exactly those fail, no copy is left. Waiting for all replicas would stop a shard at its first failure, and the disk is off the delivery path.

## A survivor's unapplied entries

Those that are provably committed are now applied: [K9b](bug-K9b-committed-entries-unused.md). So are all writes of sessions and checkpoints: [K9c](bug-K9c-unproven-records-unused.md). So are removals of retained messages, and HTTP keys: [K9d](bug-K9d-unproven-removals-and-keys-unused.md). The other publishes stay unused.

## Why the other publishes cannot be used

With three replicas, a follower applies an entry as it stores it, so only a surviving leader L has such entries. L appends a publish m, which would get the position p, and hears nothing more. Then both followers and the gateways crash.

| History | Before the crashes |
|---|---|
| 1 | A follower stored m, acknowledged it at p and delivered it. |
| 2 | No follower got m. They elected a leader, and acknowledged and delivered another message at p. |

L has the same state, term and log in both: `TestSurvivingLeaderCannotTellAnAcknowledgedPublishFromAReplacedOne` in `internal/broker` runs the two and compares them.
The restarted followers have nothing either, since a failover must not wait for a disk (B14, O8). So the next generation makes one choice for both histories:

| Choice for m | Breaks |
|---|---|
| Retain it, or acknowledge its repetition, at p | G4 in history 2: two messages have one position. |
| Do so at a new position | G5 and B6 in history 1: one publish is delivered at two positions. |
| Retain it without a position | B3 and M14 in both. |
| Answer its repetition with "unknown" | M7 in history 1, and in history 2 a session repeats its QoS 2 publish without success. |
| Discard it, as now | G3 or M6 in history 1. Its subscribers get a `lost` gap. |

The proof assumes that a follower may acknowledge and deliver before its leader knows of the commit.

## Failed attempts

In a trial build, only the leader acknowledged publishes. It had then applied every acknowledged one, and 60 seeds of the simulator and its tests of pauses and overload passed. It was left out:

- A lone publish's acknowledgment took 21 ms instead of 1 ms in the harness, since followers answer their leader late.
- A follower still delivers first, so a delivered retained message can still revert, and an unacknowledged QoS 2 publish still repeats. Delaying the deliveries too would break B11.
- The third replica still lacked one of five acknowledged publishes.

Immediate answers from the followers would lower that cost. That was not tried.
