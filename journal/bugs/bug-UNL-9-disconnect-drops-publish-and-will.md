# UNL-9: a DISCONNECT dropped both the last publish and the will

- **State:** fixed
- **Test:** `TestQoS0PublishBeforeADisconnectOutlastsAnOutage`, `TestWillReplacesALastPublishThatItsTopicRefuses`, `TestUnacknowledgedPublishIsDroppedAfterTheRetries` in `internal/gateway/mqtt`

An independent model reviewer let 20 phones publish "offline" at QoS 0 and disconnect, on a gateway that was cut off for 6 s. All stayed "online" for good.

**Cause.** Only a publish that awaited an answer was retried through an outage, and the DISCONNECT cancelled the will regardless of it.

**Fix.** After a normal DISCONNECT, publishes at QoS 0 are retried too. One on the will's topic also waits out an outage before the DISCONNECT is read.
The will is cancelled only once the publishes to its topic are stored (`willAwaitsPublish`). If the last one is refused or times out, the will is published in its place.

**Cost.** Such a DISCONNECT closes one round trip later. Two tests that expected no message at all after a dropped publish now expect the will.
A QoS 0 publish behind SYN cookies or a throttled backlog can still be lost, since the server has not accepted it.
