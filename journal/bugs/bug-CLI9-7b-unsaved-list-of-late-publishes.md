# CLI9-7b: a reconnect can drop a publish before a DISCONNECT if the list of late publishes is not saved

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestPublishBeforeADisconnectOutlastsAReconnectInAnOutageOfBothShards` and `TestPublishesToSeveralTopicsOutlastAReconnectAtFullBrokers` in `internal/gateway/mqtt`
- **Known issue:** An unacknowledged MQTT publish before a normal DISCONNECT can be dropped if its shard is failing, its gateway cannot save the session either (a second failing shard, or full brokers and such publishes on several topics), and the client's next connection publishes on that topic first. Await the PUBACK before the DISCONNECT.

What remains of [CLI9-7](bug-CLI9-7-reconnect-drops-publishes-before-a-disconnect.md). The next connection learns of a late publish only from the session's record, and its own publish fences the late one.

## Full brokers: fixed for one topic

A shard counts a record's growth in steps of 1 KiB, and refuses the list if it crosses one. Each record now reserves one entry, at a cost of 34 B for each session and replica.
A record of 9bf675b9 gets that space at its next write, and is saved without it if the shard refuses.

`TestPublishBeforeADisconnectOutlastsAReconnectAtFullBrokers` has 32 sessions whose sizes cover one step.

| Topics with late publishes in each session | Dropped before | Dropped with the reserve |
|---|---|---|
| 1 | 1 of 32 | 0 |
| 4 | 16 of 128 | 9 of 128 |

So the reserve fails as a complete fix. That would take 8,192 entries, or 272 KiB for each session.
One entry that stands for all topics was not built. Each shard's first publish would wait 2 s for it, and so be late itself in a loop of short connections. That renews the entry for as long as the brokers are full.

## A gateway that reaches neither shard: no fix is possible

Take two histories. In both, a gateway reads a PUBLISH and a DISCONNECT, and no packet of it reaches another node from then on. In the first it is cut off and returns later. In the second its machine has lost power.
The next connection's gateway has the same record and the same input in both, and so stores that connection's publish at the same time. The second history requires that within 2 s.
If the first history's gateway returns after that, its publish can only be dropped, or follow its successor. No finite wait excludes that, and each wait delays all clients of a dead gateway.
