# PAU-13: MQTT and HTTP clients waited on an isolated gateway

- **State:** fixed
- **Test:** `TestPublisherLeavesAnIsolatedGatewayWithinThePauseLimit`, `TestIsolatedGatewayClosesANewConnectionAtOnce` in `internal/gateway/mqtt`; `TestIsolatedGatewayRefusesRequestsWithoutWaiting` in `internal/gateway/httppublish`
- **Change:** An MQTT publisher leaves a gateway that is cut off from the brokers after about 1.2 s instead of 3.1 s. That gateway then closes a new MQTT connection and refuses an HTTP request at once, instead of after up to 3 s.

Found by an independent model tester, whose [record](../release-record.md) had MQTT pauses of up to 3.3 s when a host lost its peers but not its clients. The first cause is also in d4d5e483.

**Causes.** A gateway finds itself isolated after about 1 s. Two waits followed, for answers that could not come:

- A moving connection closed once its publishes had their answers, or after 2 s. Its subscriptions paused for as long.
- A new CONNECT or HTTP request waited until its shard had been without a leader for 3 s. Only SDK clients and event streams were sent on at once.

**Fix.** An isolated gateway waits 0.1 s for any client, as it already did for a service. It refuses a CONNECT or an HTTP request whose shard it cannot reach.
The first version missed a gateway whose output alone is cut. That one is degraded 0.15 s before it is isolated, so its clients were already moving and kept their 2 s, as a second record showed. The isolation now shortens that wait.

| Three real hosts, one of them cut off from the others; three runs each | At 41f1ee7c, s | Fixed, s |
|---|---|---|
| From the cut until the close, with an unanswered publish | 3.05, 3.08, 3.11 | 1.17, 1.14, 1.15 |
| From a CONNECT, 1.3 s after the cut, until the close | 2.73, 2.84, 2.79 | Under 0.01 |

**Cost.** If the links return within those seconds, a request that would have succeeded must now be repeated. A QoS 1 publish without a counter can then be stored twice, as after any reconnect.
A command that connects only once fails, which is why a degraded gateway [still admits it](bug-PAU-8-mqtt-resumes-on-a-degraded-gateway.md). An isolated one already failed it from the third second on.
