# K1b: a SUBSCRIBE beside an unread CONNACK hides a gap

- **State:** open
- **Outcome:** no fix is possible
- **Test:** `TestSubscribeWithAnUnreadConnackHidesNoGap` in `internal/gateway/mqtt`
- **Known issue:** If an MQTT client sends a SUBSCRIBE before it has read Session Present = 0, that or a later packet reaches the gateway once the CONNACK has arrived, and the connection ends with it unread, the next CONNACK says 1 and the gap goes unreported. Subscribe only after the CONNACK.

What remains of [K1](bug-K1-lost-connack.md). It was a lead from reading the code, and the test confirms it. A SUBSCRIBE that the gateway receives before TCP has acknowledged
the CONNACK confirms nothing alone, which covers a library that sends both packets at once.

Any later packet completes that confirmation. Seed 872 of `TestMQTTSeeds` showed it with a PUBLISH that crossed the CONNACK in the network
([the trace](../mqtt-simulator.md#seed-872)). `TestPipelinedSubscribeAndALaterPublishConfirmASession` has those packets.

## No fix keeps both promises

Take two clients after an ended session. Each sends a CONNECT, a SUBSCRIBE 500 ms later, and then closes. The first reads the CONNACK and the SUBACK, and the second reads nothing.
The gateway receives the same packets from both. The first must get Session Present = 1 and its offline messages, since it has its SUBACK. So the second gets that too.

| Option | Why not |
|---|---|
| Take a reset for unread bytes, and end the session again | A reset also follows an unread delivery or a broken network, and a balancer or TLS's own close can hide it. It would discard the offline messages of any client that is reset before its first PINGREQ, to cover a few milliseconds |
| After such a reset, deliver the backlog first, as an [incomplete session](../mqtt-session-present.md#an-incomplete-session-delivers-its-backlog-first) does | That keeps the messages, but gives each of those clients a needless notice, a reconnect and a reload. It still misses the hidden resets |
| Require a further packet after the SUBSCRIBE | No packet but a PUBACK proves a read. A client that subscribes and leaves would never have a session |
| After a pipelined SUBSCRIBE, count no PUBLISH | A client that reads its SUBACK, publishes and leaves would lose its subscription and its offline messages each time. A PINGREQ can cross the CONNACK too |
| Ask for a PUBCOMP with the PUBREL of an unused identifier | It [was removed](../mqtt-session-present.md): a library need not answer, so it takes a timeout, after which the case returns |

A program that crashes between its SUBSCRIBE and its reload misses the same state, whatever the server does. One that must survive that stores its own flag before it subscribes.
