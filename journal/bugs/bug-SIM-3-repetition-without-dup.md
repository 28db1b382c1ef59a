# SIM-3: under clock skew, a repeated QoS 1 delivery lacks the DUP flag

- **State:** open
- **Test:** `TestRepetitionHasTheDUPFlagWithAPublishersClockAhead` in `internal/gateway/mqtt`
- **Symptom:** After a gateway's death, an MQTT session repeats a QoS 1 message without the DUP flag if the clock of the publisher's gateway was over 1 s ahead of the new gateway's.

Found by the [MQTT simulator](../mqtt-simulator.md), in about 1 of 1,500 seeds. Its model exempts this case.

**Cause.** A session without a final save cannot know what was sent. It flags each message whose timestamp precedes the resume, and those are two wall clocks.

**Not fixed.** Only a message with an expiry carries the cluster's time. The flag has to follow from positions instead: each subscription's head at the resume,
saved until its cursor has passed it. Flagging the messages that are stamped in the future was rejected, because a second resume would lose that knowledge.
