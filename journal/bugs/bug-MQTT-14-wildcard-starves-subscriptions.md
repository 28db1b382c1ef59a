# MQTT-14: a wildcard's backlog starved the connection's other subscriptions

- **State:** fixed
- **Test:** `TestBacklogOfOneSubscriptionStarvesNoOther` in `internal/gateway/mqtt`
- **Change:** An MQTT client that stays behind on a wildcard still gets the messages of its other subscriptions, after about 256 KiB of that wildcard's. It needs no `finalize`. Such a connection can buffer 32 KiB and one message more for each wildcard, and as much for its topics.

An independent model tester saw delays of 7 to 9 s. On real processes it was worse: a client that stayed 50 messages behind on a wildcard did not get one message of a topic in 35 s, with a window of 20 s.

**Cause.** A wildcard's messages wait in the connection's backlog while the Receive Maximum is full. A topic, and a wildcard that had been refused, were resumed only once that backlog was empty,
which a steady stream prevents. With a larger backlog, a topic got one Receive Maximum per 256 KiB.

**Fix,** since replaced by [turns](../mqtt-connection-parts.md#a-subscription-as-an-iterator). Each wildcard, and the topics together, may add a share to a backlog, and are resumed when theirs is sent.

**Elsewhere.** A shared subscription waited for an empty backlog after a `too_large` notice. It now waits only for that notice.
