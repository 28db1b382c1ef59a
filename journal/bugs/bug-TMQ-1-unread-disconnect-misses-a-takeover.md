# TMQ-1: an unread DISCONNECT misses a takeover on another gateway

- **State:** open
- **Test:** `TestDisconnectBehindAWaitingPublishPrecedesATakeoverOnAnotherGateway` in `internal/gateway/mqtt`
- **Known issue:** An MQTT DISCONNECT is not read while a publish before it waits behind one for an unavailable shard. If the shard of the gateway's takeover notices is unavailable too, and the client connects to another gateway before the close, its will is published and a Session Expiry Interval of 0 is ignored. No message is lost.

Seed 1949 of `TestMQTTSeedsWithLatestOnly` found it once, as a violation of `session-ended`. The model still reports it. The first guess was that the DISCONNECT waited for two wildcard SUBSCRIBE packets.
It waited behind repeated QoS 2 publishes, for which `mustWaitForTopic` pauses the input.

A gateway searches paused input for a DISCONNECT when it closes the connection, as at a takeover notice. That notice is a publish to one topic per gateway, and failed at once.
The next connection waits 250 ms for the release, and then takes the last saved record. The old gateway learned of that 3 s later.

No fix was built. These are the options:

| Option | Why not |
|---|---|
| The next connection waits until the old gateway has found out | Each takeover in such an outage would take 5 s |
| Close a connection whose input waits in such an outage | That drops its waiting publishes, or publishes its will |
| Search the paused input every 100 ms, and apply the DISCONNECT early | The session would end while earlier packets still need it, and the will would be cancelled before a last publish to its topic |
| Send the notice on the session's shard, to which a gateway subscribes while such input waits | It would be complete, but takes a topic per gateway and shard, and a timer for each waiting connection |
