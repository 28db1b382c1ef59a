# REC-6: after an outage, the SDK reads expired retained messages

- **State:** fixed
- **Test:** `TestReadsAndConditionsAgreeOnAnExpiryAfterAnOutage` in `internal/gateway/mqtt`
- **Change:** `ReadRetained`, `WithRetained` and `hivelane retained` omit a retained message that has passed its Message Expiry Interval, also after an outage. It needs no `finalize`.

Found by an independent model tester. After 20 s without a majority, `hivelane retained` returned 10 messages with an expiry of 15 s, which MQTT subscribers no longer got.

**Cause.** A shard removes a retained message by log time, which stands still without a leader. Only the MQTT gateway also checked its age.

**Fix.** The delivery of retained pages makes the same check.

**Elsewhere.** SDK subscribers and members get a live message whatever its interval, with the header `$message_expiry`. That is unchanged, because they are promised every message; `docs/mqtt.md` now says so.

**Scripts.** `retained_outlives_expiry.py` and its control hold.

**Later.** That check made these reads disagree with conditions. [MOB-5](bug-MOB-5-two-clocks-expire-a-retained-message.md) removed it, and all readers now follow the shard.
