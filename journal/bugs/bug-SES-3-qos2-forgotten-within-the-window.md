# SES-3: a QoS 2 publish was stored twice within the retention window

- **State:** fixed
- **Test:** `TestQoS2RepetitionWithAShortExpiryOrACounterIsRecognizedWithinTheWindow` in `internal/gateway/mqtt`
- **Change:** A QoS 2 publish with a `counter` is recognized for the retention window. It needs `finalize`, and keeps up to 32 bytes per message for that long.

Found by an independent model tester. A gateway died 80 ms after the publish, and the client repeated it after 215 s.

**Cause.** The shard remembered a publish for more than 3 minutes only if the session's expiry was above 2 minutes, although a dead gateway's record lasts 150 s longer. It never did for a `producer_id`.

**Fix.** The time now includes that lease, for any expiry; see [K13](bug-K13-repeated-publish-stored-twice.md). With a `counter` it is the window, since the shard keeps each position and no save ends that.

**Scripts.** `short_expiry_qos2_twice.py` and its control hold.
