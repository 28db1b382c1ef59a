# LED10-2: a SUBSCRIBE after a raised QoS lacked a topic's retained message

- **State:** fixed
- **Test:** `TestSubscribeAfterARaisedQoSGetsTheRetainedMessage` in `internal/gateway/mqtt`

An independent model tester found a stale state in 2 of 700 random sessions with mixed QoS. A rerun had 3 in 1,400, and one of its two printed cases was this bug. The other is [permitted](../leads-open.md#traced-without-a-find).

A session had two unanswered copies of a topic's retained message: the live one at QoS 1, and that for a SUBSCRIBE at QoS 2. It resumed and subscribed again. Only the repetition of the QoS 2 copy followed the SUBACK, and the client discarded it.

**Cause.** The fix of [MQT9-4](bug-MQT9-4-retained-message-behind-a-repetition.md) assumed two reads on a connection that subscribes: that of the resume takes the reserved identifier, and that of the SUBSCRIBE is new. But the resume had omitted its copy for the live one, so the copy of the SUBSCRIBE took the identifier.

**Fix.** Only a scan that precedes the SUBSCRIBE's activation counts on a second copy. Any other read queues the copies that are missing.

On real processes, 4 of 2,800 random sessions with mixed QoS lacked a topic before the fix, and none after it.

**Cost.** None.
