# PAU-8: an MQTT session resumes slowly on a degraded gateway

- **State:** open
- **Test:** `TestSessionResumesOnADegradedGateway` in `internal/gateway/mqtt`
- **Known issue:** A gateway whose links are slow still admits MQTT clients. A session that resumes there can pause for several seconds: up to 6.5 s at a delay of 380 ms. The load balancer sends it none once it is degraded, which a delay of 154 ms did not cause.

Independent model testers saw MQTT pauses of up to 3.9 s under one fault. On real processes, with clients that reconnect every few seconds, delays of 154 and 380 ms paused topics for 4.4 to 6.5 s, and SDK clients for 0.6 s.
In the traced cases, the client had connected to the slow gateway during the fault or just before it. Clients that reconnected rarely paused for at most 1.6 s under eight delays and partitions.

**Cause.** A degraded gateway sends only SDK clients on to the next one. A wildcard session's first delivery takes five of its round trips.

**Failed attempt:** rejecting an MQTT client as it does an SDK client. This test and nine others then got no CONNACK, since their clients connect once.
The gateway cannot know whether a client has another address or tries again, so a command such as `mosquitto_pub` would fail instead of being slow.

The same lead named a group's pause of 6.7 s. In that run, one host was killed twice and then isolated within 4 s. In 220 s of single faults, such a group paused for up to 3.4 s, as in [K51](bug-K51-dead-gateway-holds-leases.md).

**Behind the [load balancer](../load-balancer.md).** With delays of 380 and 1,100 ms, `/acceptz` failed within 1 s and for all of the 30 s measured, and `TestBalancerAvoidsUnhealthyHostsUnlessAllAre` asserts HAProxy's reaction. At 154 ms the host stayed healthy in that one run, so it still got clients. Their pauses were not measured again.
