# VMQ-7: a client that no longer subscribed got Session Present = 0 for ever

- **State:** fixed
- **Test:** `TestClientThatNoLongerSubscribesGetsItsSessionBack` in `internal/gateway/mqtt`
- **Change:** A client that only publishes after its session with subscriptions has ended gets Session Present = 1 again after a DISCONNECT, two PINGREQs in a row or 15 minutes. No release had this bug.

Found by an independent model tester, in the fix of [MQTT-2](bug-MQTT-2-publish-hides-gap.md), which accepted nothing but a SUBSCRIBE.

What hides the flag from a program is its library's queue of publishes. A DISCONNECT, a second PINGREQ in a row and a connection of 15 minutes now count as the end of that queue. One
PINGREQ does not, since a library also sends it when an answer is lost. A program that disconnects, or needs longer than that, while its library is still sending the queue is not told again.

`false_session_absent.py` and its control exit with 0.
