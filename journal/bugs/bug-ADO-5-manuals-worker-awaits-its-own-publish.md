# ADO-5: the manual's MQTT.js worker hung on its own publish

- **State:** fixed
- **Test:** `TestManualsMQTTJSWorkerCanAwaitAPublish` in `internal/gateway/mqtt`

An independent model tester ran the manual's worker with an `assignDriver` that awaits a publish at QoS 1. It finished none of 20 trips, without an error.

**Cause.** MQTT.js reads no packet while `handleMessage` runs, so it never sees the PUBACK. The broker is right.

**Fix.** The example publishes through a second client, and says why. The test runs the page's code blocks.
