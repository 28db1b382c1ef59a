# TMQ-1: an unread DISCONNECT misses a takeover on another gateway

- **State:** fixed
- **Test:** `TestDisconnectBehindAWaitingPublishPrecedesATakeoverOnAnotherGateway` in `internal/gateway/mqtt`
- **Change:** A DISCONNECT behind a waiting publish takes effect at a takeover on another gateway, whichever other shards are unavailable. It used to publish the will and ignore a Session Expiry Interval of 0.

Seed 1949 of `TestMQTTSeedsWithLatestOnly` found it once, as a violation of `session-ended`. The first guess was that the DISCONNECT waited for two wildcard SUBSCRIBE packets.
It waited behind repeated QoS 2 publishes, for which `mustWaitForTopic` pauses the input.

A gateway searches paused input for a DISCONNECT when it closes the connection, as at a takeover notice. That notice is a publish to one topic per gateway, and failed at once.
The next connection waits 250 ms for the release, and then takes the last saved record. The old gateway learned of that 3 s later.

The notice now also goes to a topic of that gateway on the session's own shard, without which there is no takeover (`shard_notice.go`). The topic's name has the lowest suffix that hashes to that shard, so no format changes.
The gateway subscribes from the earliest notice once a connection's input has waited for 25 ms, and unsubscribes within 10 s after the wait. A takeover that awaits another gateway's release costs one more publish.
Both gateways must run this release, but the cluster need not be finalized. A gateway that is cut off from the session's shard still cannot store a DISCONNECT, as the manual says.

| Option | Why not |
|---|---|
| The next connection waits until the old gateway has found out | Each takeover in such an outage would take 5 s |
| Close a connection whose input waits in such an outage | That drops its waiting publishes, or publishes its will |
| Search the paused input every 100 ms, and apply the DISCONNECT early | The session would end while earlier packets still need it, and the will would be cancelled before a last publish to its topic |
| A notice that needs no shard | Gateways have no links with each other in general |
| Only the topics on the sessions' shards, each subscribed at its first CONNECT | Built first, as it needs no timer. But a shard keeps each subscribed topic alive through its log: 20 idle sessions on 4 shards caused 78 entries a minute, against the test's limit of 40, and that grows with gateways times shards |
| Subscribe only while the gateway's notice shard has no leader | The two gateways can disagree about that |
