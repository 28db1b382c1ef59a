# CLI9-7: a reconnect in a failover dropped the publishes before a normal DISCONNECT

- **State:** fixed
- **Test:** `TestPublishesBeforeADisconnectOutlastAReconnectInOrder`, `TestLastPublishOnTheWillsTopicPrecedesTheNextConnection`, `TestLatePublishOfADeadGatewayDelaysOnlyItsTopic` and `TestFailedConditionOfALatePublishDropsNoOther` in `internal/gateway/mqtt`

An independent model tester paused a broker for 2 s while 100 clients published, disconnected and connected again. Only 94 publishes were stored. [UNL-9](bug-UNL-9-disconnect-drops-publish-and-will.md) had missed this.

**Cause.** There were two. A takeover abandoned all publishes after 125 ms, with or without a DISCONNECT. And a publish of the next connection fences the earlier ones of its topic, so it dropped them whenever it won the race after the failover.

**Fix.** The publishes before a normal DISCONNECT become late after 125 ms, and no takeover abandons those. The released record names each topic's last one, in its padding, which 9bf675b9 ignores. The next connection looks that one up before it publishes on the topic, and passes the list on (`gateway/mqtt/late_order.go`). Every takeover now waits for the release, also that of a clean session without a will. Since more publishes are late, a failed condition or a final refusal no longer stops those of other topics.

| Option | Result |
|---|---|
| Make them late at the takeover notice | Built first. It lost 1 or 2 of 60, since the notice's shard had the same outage. |
| Delay the CONNACK until they are stored | One unavailable shard would keep the client from all others for up to 2 minutes. |
| Name the late publish as the `PreviousCounter` | Needs no lookup, but cannot order a `producer_id` with the session's own producer. |

**Limit.** The order still rests on the fence alone. The wait lacks its list if the old gateway cannot save it within the takeover's 250 ms, or the brokers refuse the record's growth. An unacknowledged publish can then lose the race as before ([CLI9-7b](bug-CLI9-7b-unsaved-list-of-late-publishes.md)). A will of the next connection does not wait.

**Cost.** A clean takeover of an open connection takes a notice and a read before its claim, as any other does: 250 ms at most if that gateway is silent. The first publish on a listed topic takes a lookup and a backoff of up to 40 ms, or 2 s if the late one is never stored. A record with late publishes stays for 155 s instead of 15 s, and has 34 bytes for each topic. Other publishes test one empty map.
