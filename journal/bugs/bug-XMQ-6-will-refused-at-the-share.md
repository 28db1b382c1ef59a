# XMQ-6: a subject at its share could not connect with a will

- **State:** fixed
- **Test:** `TestSubjectAboveItsShareConnectsWithAWill` in `internal/gateway/mqtt`
- **Change:** A subject at its share of the brokers' memory gets MQTT sessions and wills below 1 KiB until 75% of that memory is in use, so its wills can take a broker from 70% to 75%.

Found by an independent model tester, as the rest of [PHO-7](bug-PHO-7-connect-refused-at-the-share.md), which exempted only the session's record.

**Tried and undone.** The same exemption for a will is bounded by the subject's records. But a published will becomes a message and frees its record, so wills filled the brokers ([YMQ-4](bug-YMQ-4-wills-exceed-the-share.md)).

**Fix.** The memory in use bounds the exemption instead. At 75%, any other principal may still hold 20% of a broker. [PHO-7b](bug-PHO-7b-many-sessions-at-the-share.md) is what remains.

**Scripts.** `removal_with_will_refused.py` holds. `wills_exceed_share.py` grows from 45 to 48 of 64 MiB and stops there, and none of the bystander's 75 publishes fails. It exits with 1, since it allows no growth above 5%.
