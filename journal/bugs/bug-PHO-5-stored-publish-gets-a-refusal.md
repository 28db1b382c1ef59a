# PHO-5: the repetition of a stored QoS 1 publish got a refusal's code

- **State:** documented, and no fault of the server: a reason code answers only its own packet, and 0x80 means unknown.
- **Test:** `TestRefusedRepetitionGetsUnspecifiedError` in `internal/gateway/mqtt`
- **Behavior:** A quota or a new token can refuse the repetition of a delivered MQTT 5 publish: at QoS 1 without a `counter`, after 2 minutes, after a loss beyond f, or before `finalize`. With the DUP flag it gets 0x80, which means unknown; a program's own retry can get 0x87 or 0x97.

Found by an independent model tester. The PUBACK was lost with the connection, a quota filled, and the repetition got 0x97 although the message was delivered.

**Cause.** At QoS 1 a repetition is a new publish ([K13](bug-K13-repeated-publish-stored-twice.md)), and its refusal says nothing about the first copy. A shard also forgets a `counter` after 2 minutes.

**Mitigation.** With the DUP flag, those answers have 0x80, which no refusal has, and a reason string that says so. It still breaks two promises: that an unknown outcome closes the connection (M4),
and, for a library that takes every failure code for a refusal, that a refused publish is never delivered (G5).

**Fixed part.** With a `counter` or at QoS 2, the lookup of [PHO-12](bug-PHO-12-refused-counter-stored-later.md) gives the true outcome, also under a new token.

**Scripts.** `refused_qos1_is_delivered.py` now gets 0x80. It still exits with 1, since it takes every failure code for a refusal.

## Why no fix is possible

The gateway cannot know whether a QoS 1 packet without a `counter` was stored before ([K13](bug-K13-repeated-publish-stored-twice.md)), and MQTT has three answers. Success could be false. A failure code is this bug.
A close makes the client repeat that packet first on every connection, as in [PHO-3](bug-PHO-3-expired-refresh-blocks-client.md). If retained messages fill its share, their removals
then never pass, and if its token forbids the topic, nothing does. So each answer breaks a promise, and the failure code is the only one that neither loses a message nor stops the client.
