# FMQ-4c: a session of an earlier release had no space for QoS 2 at full brokers

- **State:** fixed
- **Test:** `TestQoS2SessionOfThePreviousReleaseResumesAtFullBrokers` in `internal/gateway/mqtt`

The rest of [FMQ-4b](bug-FMQ-4b-no-room-for-one-delivery.md). d4d5e483 granted QoS 2 without reserving space, so such a session could be closed at each delivery while the brokers were full.

**Failed attempt.** Exempting that growth was first rejected, since a leader of d4d5e483 refused it anyway, and since an exemption had caused [HMQ-1](bug-HMQ-1-offline-qos2-sessions-fill-the-reserve.md).
An independent model reviewer noted that neither holds any more: no such leader can run, and no new record of format 5 can arise.

**Fix.** A leader admits from its reserve a write that replaces a record of an earlier format and adds at most 2 KiB. The test now stores format 5, and not format 6 without its padding.

**Cost.** Up to 2 KiB of the reserve for each such session, once. A shard's own limits still apply, and so does the refusal of a heavy client when the reserve is low.
