# FMQ-4c: a session of the previous release has no space for QoS 2 at full brokers

- **State:** open
- **Test:** `TestQoS2SessionOfThePreviousReleaseResumesAtFullBrokers` in `internal/gateway/mqtt`
- **Known issue:** An MQTT session that the previous release has stored has no space reserved for QoS 2 until it resumes with free memory. If the brokers are full by then, it can be closed at each QoS 2 delivery, and gets a gap if that lasts for a window. Free memory or raise `--memory-limit`.

The rest of [FMQ-4b](bug-FMQ-4b-no-room-for-one-delivery.md). The test removes the padding from 32 records, as d4d5e483 stores them, and fills the brokers. Two sessions then get no message. The messages stay stored.

**No complete fix is possible.** d4d5e483 has granted QoS 2 without the space, and the brokers can be full before any node is upgraded. A delivery needs a larger record, so one of these must give way:

| Option | Why not |
|---|---|
| Deliver without the save, or at QoS 1 | A message can then arrive twice (M13) |
| Exempt that growth from the limits | A leader of d4d5e483 refuses it anyway, and so does every replica's `Apply` at a limit of the shard. At the memory limit it breaks X19. Below it, a share of the reserve only moves the limit, and caused [HMQ-1](bug-HMQ-1-offline-qos2-sessions-fill-the-reserve.md) |
| Pad all records at `finalize` | That needs the same free memory |
| Evict messages for it | G8 forbids that |

The bug ends for a session at its first resume with free memory, and for a cluster once no such session is left.
