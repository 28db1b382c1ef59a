# HMQ-1: sessions that leave with QoS 2 deliveries in flight can get all publishes refused

- **State:** fixed
- **Test:** `TestSessionsThatLeaveWithQoS2DeliveriesRefuseNoLightPublisher` in `internal/gateway/mqtt`
- **Symptom:** If several subjects have nearly filled the brokers, MQTT sessions that leave with many QoS 2 deliveries in flight can take them above 80%; a few hundred do at 64 MiB. All publishes are then refused until memory is freed, or those sessions return or expire. Use QoS 1, or a low Receive Maximum.

Found by an independent model tester in three of three runs, and in none with one subject or QoS 1. Publishes were still refused 180 s after all messages had expired. Nothing acknowledged was lost.

**Cause.** The fix of [FMQ-4](bug-FMQ-4-qos2-resume-at-full-brokers.md) admits a whole window of deliveries for each session from the reserve, and only a save shrinks the record. That fix stays, because FMQ-4 lost deliveries and needed no interrupted connection.

## Failed attempts

A growth above 1 KiB was admitted only up to 78%. The tester's script then passed, and FMQ-4's delivered all 200 messages, but after one close, so `TestQoS2SessionResumesAtFullBrokers` failed.
By reading, records that grow in small steps would also still fill the reserve. Limiting the window without closing the connection is untried.

## Fix

A window beyond the reserved 16 deliveries is requested before it is used, and brokers grant it only below 70% of their memory. A refusal closes nothing: see [mqtt-session-capacity](../mqtt-session-capacity.md).
