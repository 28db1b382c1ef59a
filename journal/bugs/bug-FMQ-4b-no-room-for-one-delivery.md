# FMQ-4b: a session's record may have no room for a single QoS 2 delivery

- **State:** fixed
- **Test:** `TestQoS2SessionResumesAtBrokersWithoutAReserve` in `internal/gateway/mqtt`
- **Symptom:** While a broker is above 86% of `--memory-limit`, an MQTT session of a subject at its share is closed at each QoS 2 delivery if its record is just below a multiple of 1 KiB; from 88% on, or at a limit of its shard, any size is. If that lasts for a window, it gets a gap. Use QoS 1.

The rest of [FMQ-4](bug-FMQ-4-qos2-resume-at-full-brokers.md), found while fixing it and reproduced in the simulator. On brokers of 64 MiB, 150 sessions that leave with up to 1,000 deliveries in flight fill the reserve.

## A partial fix; the rest is untried

One delivery at a time after a refusal was built and kept. With it, 29 of 32 sessions get all their messages. The records of the other 3 end just below a multiple of 1 KiB, where growth is charged.

The rest is reasoned only. A higher percentage moves the limit, since memory is bounded (X19). A delivery without its save can be duplicated (M13).
Padding every record for one delivery would help only after `finalize`, and the unacknowledged QoS 1 deliveries of the same session would take that room.

## Fix

The padding was built after all, in a field that the previous release ignores, and QoS 1 identifiers give way to QoS 2 deliveries: see [mqtt-session-capacity](../mqtt-session-capacity.md).
All 32 sessions now get their messages on one connection. The one delivery at a time and the limit of 86% are deleted.
