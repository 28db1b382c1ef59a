# MQTT in the simulator

## Problem

MQTT had 163 of the 517 recorded bugs. They were found one at a time, on real processes, and many came from the fix of another. The one seeded test of
`internal/gateway/mqtt` had no will, retained message, gap or broker crash. A rewrite of the session code had nothing to check it.

## Design

| Question | Choice | Rejected, by argument |
|---|---|---|
| What does the model read? | The clients' packets, an SDK subscriber's view of each topic, and the times of the faults | Session records or the brokers' logs. They are exact, and the model would change with each format. |
| When does it judge? | After the run, repeatedly until nothing is outstanding | During the run. A delivery can precede the observer's copy, so each rule would need a pending state. |
| How does it treat what a client cannot see? | By bounds, such as the earliest and the latest end of a connection | A search for one valid order of the server's steps, which grows with each broken handshake |
| Which codec do the clients use? | Eclipse Paho's, for both versions | The server's, which would share its faults |

The manual suspends some promises during faults, so each fault has a scope: a drain, brokers, one gateway or all, or a loss beyond f. A will after a
DISCONNECT, for example, is a violation while only brokers fail. A QoS 0 message is owed as strictly as any other: the clients also record the packets
that reached their host after they had given a connection up, and only those may be missing.

The observer keeps its topics' epochs alive, which would hide a missing pin. So the clients also subscribe to topics that nobody observes or publishes to.
