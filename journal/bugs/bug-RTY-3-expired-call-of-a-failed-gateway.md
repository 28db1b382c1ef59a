# RTY-3: a message that expires during its call gives a needless notice after its gateway's failure

- **State:** fixed
- **Test:** `TestLateAcknowledgmentOfAnExpiredMessageGivesNoNotice` and `TestLateAcknowledgmentOfALongCallDecidesTheNotice` in `internal/gateway/group`, `TestGroupGetsExactNoticesForLongCallsOfFailedGateways` in `internal/testing/sim`
- **Symptom:** The group gets an `expired` notice, although the worker has survived and has reported its success to the next gateway.

A success that no gateway hears of is [RTY-3b](bug-RTY-3b-unreported-success-of-an-expired-message.md).

**Cause.** The stored cursor precedes the message. The worker's late acknowledgment names it by a digest, which the next owner could match only with a message that it read.
The broker said only that a match had expired. So the next owner had the same inputs as if a further message had expired undelivered, which needs the notice
(`TestLateAcknowledgmentHidesNoOtherExpiredMessage`).

| Option | Verdict |
|---|---|
| Heartbeats store the digests and the end of each running call | Not built. It needs a blocked topic in the report for each call, and misses a call that no heartbeat has listed |
| Each delivery carries its range of the shard, and the worker returns it | Not built. It adds bytes to each delivery, and a client's cursor would move the group's |
| The scan names the last removed message of each topic (chosen) | The broker decides what is missing, and a digest can only excuse the message that it names. Whatever the broker cannot list gives the notice |

**Fix.** A group's scan result lists all such messages, or none. A topic needs no notice if its listed message has a late digest, since a worker starts a message only after the topic's earlier ones.
The first form of that idea had three flaws:

- **A shard forgets a topic** soon after its last message has expired. Each replica now keeps the last forgotten ones in 4 KiB, and the offset from which that list is complete. It is local, so it changes no snapshot.
- **The feed finds the gap while the call still runs.** A notice that waited would stop the shard's other topics, until they expired too. So the feed leaves the gap to the rereads of the named topics, which already wait for the call.
- **A notice also stands for removed messages after its range.** The list has those too. While one of them lacks its digest, the feed scans again without the notice's receipt, or it would pass that message silently.

The simulator then still found needless notices in 6 of 30 seeds, for calls that ended just before or after the gateway's failure. Their ordinary acknowledgment was lost.

1,000 seeds pass. Without the list, 29 of 40 fail. If any late digest excuses a listed message, 22 of 40 do.

## Every unconfirmed success

The first answer to those lost acknowledgments was a guess by time: the SDK kept the calls of at least 1 s for 3 s. The gateway now confirms each heartbeat that has stored results, and the SDK reports all other successes after its next join.
That replaces both constants, and also covers a second failure during the report. A new seeded test with short calls and purges (`TestGroupGetsExactNoticesForShortCallsOfFailedGateways`) and a reading of the rules found these:

| Fault | Fix |
|---|---|
| The list was given only if every removed message preceded the first stored one, which a purge or a rule rarely leaves. The new test failed at the first seed of five ranges | See the third flaw above |
| A removed worker's report of a topic's messages a and b could pass b after another member had repeated a, so the topic ended with a. Slow calls had this fault too | The join tells the worker since when it has been a member. For earlier tokens it reports only a topic's first success (`TestReportOfARemovedWorkerPassesNoMessageAfterARepeatedOne`) |
| A worker whose call had used half of its timeout joined again only after it, so its other calls went unreported | It now waits only after a timeout. The test of long calls no longer excuses those seeds |
| 64 topics are too few for a filter of one shard | The limit is 65,536 divided by the filter's shards, from 64 to 2,048 |

1,000 seeds of the new test pass, and 300 of the one with long calls. The SDK's cost was measured with `experiments/groups` against one server build without PGO, alternately, on 14 CPUs of a busy machine:

| Case | Slow calls only | Every success |
|---|---|---|
| `backlog`, messages/s, three runs | 285,000, 314,000, 319,000 | 282,000, 287,000, 365,000 |
| The same with a server built with PGO | 396,000, 428,000, 394,000 | 373,000, 453,000, 429,000 |
| `-groups 1000 -rate 1600 failover`, longest wait in s, three runs | 0.92, 0.93, 3.6 | 0.88, 1.0, 1.4 |
| Its repeated messages, of 480,000 | 696, 1,042, 989 | 0 |

A further failover with the old SDK exceeded a timeout of 40 s, of which a run needs about 35.

## Redelivered dead letters

A worker names a redelivery by its original's position, which only the removed content had. So a gap with a redelivery had no list, and always gave the notice.

| Option | Verdict |
|---|---|
| The last original position in each topic's record | Not built. The record fills its two cache lines, and one position per topic has the next row's fault |
| List only a topic's last removed redelivery, as for other messages | **A silent loss.** A message can have both a dead letter and a late success, whose digest then excuses the earlier redeliveries too. The tests fail with it |
| Each replica remembers a shard's last 128 redeliveries, and the list has every removed one (chosen) | About 4 KiB for a shard with redeliveries, nothing on the path of a publish, and no change to a snapshot or a frame |

Each entry has the offset of its predecessor, so a list proves its own completeness. After an overflow or a snapshot, the group gets the notice.
`TestLateAcknowledgmentsOfRemovedRedeliveriesDecideTheNotice` and the seeded `TestRemovedHeadsHaveEveryRemovedRedeliveryOrNone` both fail without the entries. The latter also fails if an incomplete list is returned.
