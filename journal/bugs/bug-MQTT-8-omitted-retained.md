# MQTT-8: a SUBSCRIBE in a resumed session gets no retained message

- **State:** fixed
- **Test:** `TestRetainedMessageIsSentIfItsLiveCopyHasExpired` and `TestRetainedMessageIsSentIfItsLiveCopyIsSkippedAtQoS0` in `internal/gateway/mqtt`
- **Change:** A SUBSCRIBE gets a topic's retained message even if the session is behind it and its live copy has expired or is not repeated at QoS 0. It needs no `finalize`, except for a wildcard under a retention rule.

Found by an independent model tester. A resumed session got 25 of 40 retained messages after the window, and none after a gateway's death.

**Cause.** A retained message after the cursor is omitted, so that it arrives in order as a live one. Nothing noticed if that copy never came.

**Fix.** A topic remembers the omitted position. A gap that passes it reads the retained message again, and a save before it makes the next connection do so.
A retained QoS 0 message that a resume would skip is sent with the RETAIN flag if a SUBSCRIBE may have omitted it. [WMQ-2](bug-WMQ-2-replaced-qos0-repeated-as-retained.md) made that exact for a wildcard.

**Elsewhere.** For a wildcard the shard decides, and lists a message whose copy has left the stream; from version 5 also one that a rule has removed. If the copy expires between that listing and its delivery, the client gets a gap for the filter.

**Scripts.** `retained_lost_after_window.py`, `retained_lost_on_resubscribe.py` and their controls hold.
