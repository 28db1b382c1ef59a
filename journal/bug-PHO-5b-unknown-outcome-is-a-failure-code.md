# PHO-5b: a delivered QoS 1 publish can get a failure code

- **State:** open
- **Test:** `TestRefusedRepetitionThatMayBeStoredIsUnknown` in `internal/gateway/mqtt`
- **Known issue:** If an MQTT 5 client repeats a publish after a reconnect, and a quota (at QoS 1, or with `counter`) or its new token refuses the repetition, its only answer is a failure code although the first copy can be delivered. With the DUP flag, or a `counter` under the same client ID, that is 0x80, which means unknown.

The rest of [PHO-5](bug-PHO-5-stored-publish-gets-a-refusal.md) and [PHO-12](bug-PHO-12-refused-counter-stored-later.md). It still breaks two promises: that an unknown outcome closes the connection (M4),
and, for a library that takes every failure code for a refusal, that a refused publish is never delivered (G5).

The gateway cannot know whether a QoS 1 packet without a `counter` was stored before ([K13](bug-K13-repeated-publish-stored-twice.md)), and MQTT has three answers. Success could be false. A failure code is this bug.
A close makes the client repeat that packet first on every connection, as in [PHO-3](bug-PHO-3-expired-refresh-blocks-client.md). If retained messages fill its share, their removals
then never pass, and if its token forbids the topic, nothing does. So each answer breaks a promise, and the failure code is the only one that neither loses a message nor stops the client.

**Not tried.** With a `counter`, a fix is possible: before the refusal, an entry without a payload could return the stored position, or else fence that counter.
