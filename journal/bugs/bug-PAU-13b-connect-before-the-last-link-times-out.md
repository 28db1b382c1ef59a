# PAU-13b: a CONNECT waits on an isolated gateway whose last link has not timed out

- **State:** fixed
- **Test:** `TestConnectBeforeTheLastLinkOfAnIsolatedGatewayTimesOut` in `internal/gateway/mqtt`
- **Symptom:** If an MQTT client connects to a gateway that has just become isolated, but whose last link has not timed out yet, it waits about 3 s for the close. That interval lasted 0.1 s in the one case on real hosts. A client with a shorter timeout for its CONNACK leaves earlier.

The remainder of [PAU-13](bug-PAU-13-clients-wait-on-an-isolated-gateway.md). It broke the pause limit once in the 30-minute [record](../release-record.md) of 00c565d1 at f = 2, when a host with only gateways lost all input from its peers.
The session's deliveries paused for 2.56 s, and none was lost.

| Seconds after the cut | Event | Source |
|---|---|---|
| 1.01 | Both nodes have lost 11 of their 12 links, and are isolated | Their log |
| 1.10 | The client's TCP dial succeeds in 0.4 ms, and it sends its CONNECT | The record |
| 8 ms later | The last link times out | Their log |
| 4.06 | The gateway closes the connection, 3.06 s after it lost the first links | The record |
| 4.10 | The next host has accepted the session | The record |

**Cause.** `handshake.begin` calls `CheckIsolation` once. While one link is left, the gateway still reaches some leaders, so `MayServeAsMuchAsOthers` can hold, and the CONNECT passes.
It also passes if its shard is reached over that link. The health state does not change again, so nothing moves this client. The claim of its session is answered "busy" and repeated, until the shard has had no leader for `HoldTimeout`.

In the simulator, a CONNECT at the start of the isolation waited 2.9 to 3.3 s at 9 of 12 phases of the heartbeats, with three and with five brokers. At the other phases it was closed after about 1 ms.
PAU-13's test connects 0.1 s later, and so misses this interval. HTTP requests also call `CheckIsolation` once; their wait in that interval was not measured.

**Fix.** The handshake's proposals check the isolation before each repetition, and then end as they would at their timeout. The test's longest wait is 0.2 s.
Moving all clients again at each lost link would also cover HTTP, but would move those that an isolated gateway has admitted on purpose. HTTP remains a [lead](../leads-open.md).
