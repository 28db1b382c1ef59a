# PAH-1b: a queue that follows its successor too late is refused

- **State:** open
- **Outcome:** no fix is possible
- **Test:** `TestQueueThatFollowsItsSuccessorLateIsStored` in `internal/gateway/mqtt`
- **Known issue:** If Paho Python 1.6.1 or libmosquitto 2.0 sends a new publish with a `counter` ahead of its queued ones, those are refused unless they follow within 0.15 s plus a round trip, or 0.75 s at most. For plain TCP behind a proxy, the limit is 0.15 s. They are also refused if the new one has QoS 0, if the client starts clean without a session expiry, or if 1 MiB, a token refresh, a retry request, a topic alias or their topic's publish without a counter lies between. To exclude that, wait for a topic's last PUBACK before you publish to it again.

The remainder of [PAH-1](bug-PAH-1-overtaken-counters-are-refused.md). Until the queue arrives, the gateway has
received exactly what a client without a queue sends, and that client may await the PUBACK before it sends anything
else. So every wait must end, and some queue arrives after it. The other cases are bounds of memory, or orders that the
gateway must not change. [mqtt-overtaking](../mqtt-overtaking.md) has the alternatives.
