# The manual's length, and what remains in the code

## The problem

The manual should have 35,000 words, and had 45,900, counted by `wc -w`. The changelog had 6,500. No promise, limit,
format or upgrade step may be lost.

## Options

| Option | Words | Decision |
|---|---|---|
| Reduce the changelog's earlier releases to their steps | −2,300 there | Taken. The manual describes their features. |
| Omit optimizations and special cases from the architecture | −950 | Taken. Their entries and the packages' comments have them, and so does the list below. |
| State a pause's figures only in the known issues, and cut mechanisms from the users' pages | −700 | Taken |
| Move the benchmark's two pages to `bench/` | −2,500 | Rejected. Nobody would read less, and the release archive would lack the method of its figures. |
| Leave the protocol's optional frames to `internal/wire` | About −1,700 | Rejected. They are formats that a client library's author needs. |
| Move the rarer limits to this journal | Not counted | Rejected. An entry here describes the code at its time, so those limits would go stale. |

**The aim was missed:** the manual has about 44,300 words. About 10,400 are for those who work on Hivelane or on a client
library, 3,600 are measurements and advice for phones, and 2,000 are the known issues. Most of the rest states limits, so
it shrinks only if the product has fewer of them.

## Reasons that the manual omits

| Subject | Reason |
|---|---|
| Retained messages of a filter | They are read as of the cursor, in pages. Each page is a log entry that publishes wait behind, so a gateway's subscriptions share one window of pages. |
| A wide filter's resume | A broker reads only the missed messages if those are in at most 64 topics of the shard, and otherwise all since the cursor. If the filter's literal prefix selects over 256 topics, it also compares the filter with each. |
| Purges and caches | A gateway serves a cached message only briefly after a broker has confirmed it, so no gateway needs to be told of a purge. |
| Latest-only resumes | They read the newest position through the log, since a lagging replica could deliver an older message than the client has seen. |
| Quarantines | One outlasts the last slow round trip, because a broker without leaderships can look fast. A slow leader is replaced only if a majority of the replicas agrees. |
| Congestion | An overload counts as congestion, unless some hosts are outliers and at most an eighth of all are slow or quarantined. |
| The scheduler | In a long iteration, a backlog of handshakes or catch-ups gets a fixed share instead of one turn. The acknowledgments of MQTT clients that never publish are read after a fan-out's writes, or after 100 ms. |
| Refused catalog requests | A broker retries within 2 s, and a gateway within 16 s. |

## The check for leftovers

| Check at 41f1ee7c | Result |
|---|---|
| The tests of all 38 open bugs | 36 bugs showed. The seeds of [PAU-2](bugs/bug-PAU-2-several-starved-nodes.md) and [PAU-4](bugs/bug-PAU-4-three-slow-brokers-in-a-row.md) no longer did, and were replaced. `ExpectAtTimes` does not report that, so read the tests' log before a release. |
| `deadcode`, and a search for names that only their declaration or a test uses | Three methods and two constants, now deleted |
| Peer protocols below 5 | The heartbeat of protocol 3 and the history's count of lost shards, now deleted |
| Kept from earlier releases | The decoders of MQTT session records 3 and 4, since such a record lasts until its session expires. `UnknownFingerprint`, since it is part of applying an entry. |
| Repeated code of six lines or more | Outside of tests, the 200 largest pairs are imports, or codecs and declarations of the same shape. |

## Seventeen contradictions

A model reviewer listed 17 pairs of statements in the manual of 9bf675b9 that disagree. Each was checked against the code.

| The pair | Settled by |
|---|---|
| An unknown publish never follows a later one, or a later acknowledged one | The stronger holds: a shard stores no counter below its producer's last. The SDK's comment now says so |
| A bad disk loses nothing, or drops saved messages | The stronger holds, since saved messages are [repaired like any others](stopped-archives.md) |
| A dead letter lasts as long as its group, or outlasts eviction | Both hold. Eviction removes only the progress |
| A session bridges the window, or longer | The stronger holds, with pins |
| Only its own shard affects a confined filter, or every checkpoint has three | The stronger holds: such a checkpoint has one home |
| A shard waits for every broker, or for 30 s | Two stages. The 30 s begin with the re-creation |
| Readers are told of every loss; a purged message is never served; a fast consumer loses nothing | The exceptions are open bugs (K1b, K9f, YCO-3c, CAT-1), to which those sentences now refer |
| A shutdown loses nothing; a PUBACK means stored | Each has one setting whose purpose is the exception, `--save off` and `drop`, and now names it |
| The causes of a new epoch; the wait without a leader; exit codes; clients in an upgrade | The shorter statement had omitted a case: a shutdown, MQTT's 30 s, the code 3, and the changelog's steps |
| The failover of groups, and of phones behind the balancer | The changelog had omitted their conditions: spare CPU time, and the handshakes |
