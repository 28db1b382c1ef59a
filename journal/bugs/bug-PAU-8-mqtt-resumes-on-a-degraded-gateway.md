# PAU-8: an MQTT session resumes slowly on a degraded gateway

- **State:** fixed
- **Test:** `TestSessionResumesOnADegradedGateway` in `internal/gateway/mqtt`

Independent model testers saw MQTT pauses of up to 3.9 s under one fault. On real processes, with clients that reconnect every few seconds, delays of 154 and 380 ms paused topics for 4.4 to 6.5 s, and SDK clients for 0.6 s.
In the traced cases, the client had connected to the slow gateway during the fault or just before it.

**Cause.** A degraded gateway sent only SDK clients on to the next one. A wildcard session's first delivery takes five of its round trips.

**Fix.** A degraded gateway that moves its phones refuses a CONNECT without Clean Start, once per session and fault. A client with a session is expected to reconnect.

**Failed attempt:** rejecting every MQTT client as it does an SDK client. Ten tests then got no CONNACK, since their clients connect once. A command such as `mosquitto_pub` would fail instead of being slow.

**Cost.** A client that has no other address waits for one more reconnect delay for each node of the host that it reaches, and then has the slow resume. One that has a session and never retries its first CONNECT fails.

**Not changed.** A delay of 154 ms did not make a host degraded in the one run [behind the load balancer](../load-balancer.md), so such a host still admits every client. The real processes' pauses were not measured again.
