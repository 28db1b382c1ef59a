# PHO-5: the repetition of a stored QoS 1 publish got a refusal's code

- **State:** fixed
- **Test:** `TestRefusedRepetitionThatMayBeStoredIsUnknown` in `internal/gateway/mqtt`
- **Change:** An MQTT 5 publish with the DUP flag that is refused, and whose first copy may be stored, gets reason 0x80 instead of 0x97 or 0x87.

Found by an independent model tester. The PUBACK was lost with the connection, a quota filled, and the repetition got 0x97 although the message was delivered.

**Cause.** At QoS 1 a repetition is a new publish ([K13](bug-K13-repeated-publish-stored-twice.md)), and its refusal says nothing about the first copy. The same holds at any QoS if a new token forbids the topic.

**Fix.** It only mitigates the wrong answer. Those answers have a code that no refusal has, and a reason string that says so. [PHO-5b](bug-PHO-5b-unknown-outcome-is-a-failure-code.md) is what remains.

**Scripts.** `refused_qos1_is_delivered.py` now gets 0x80. It still exits with 1, since it takes every failure code for a refusal.
