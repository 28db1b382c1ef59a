# ZMQ-7: a forbidden MQTT 3.1.1 repetition dropped its receipt

- **State:** fixed
- **Test:** `TestForbiddenRepetitionInVersion311KeepsItsReceipt` in `internal/gateway/mqtt`
- **Change:** An MQTT 3.1.1 publish at QoS 2 is stored once, also if a token forbids one of its repetitions.

Found by an independent model tester. After a gateway's death, the client repeated it with a token that forbade the topic, and then with one that permitted it. It was stored twice, as on 8b2de0e.

**Cause.** The refusal freed the packet identifier, although MQTT 3.1.1 cannot tell the client of a refusal.

**Fix.** Only a failure code frees it.

**Scripts.** `forbidden_311_repetition_stored_twice.py` holds.
