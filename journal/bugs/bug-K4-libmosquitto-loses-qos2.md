# K4: libmosquitto loses a QoS 2 delivery when its connection breaks

- **State:** documented, and no fault of the server: a defect of libmosquitto; MQTT-4.3.3-6 forbids the repetition that would hide it.
- **Test:** `TestQoS2DeliveryResumesAtItsStage` in `internal/gateway/mqtt`
- **Behavior:** libmosquitto 2.0 discards a QoS 2 message, without notice, if its connection breaks between the PUBREL and its PUBCOMP. It does so with Mosquitto too; subscribe at QoS 1 with that library.

From the project's earlier records. With a reset after the PUBREL, `mosquitto_sub` printed only the second of two messages. `client_library_faults.py` (`libmosquitto-loss`) shows it with Hivelane and with Mosquitto 2.0.11, one run each; the controls hold.

**Cause.** The library removes the message if it cannot write the PUBCOMP, and answers the repeated PUBREL as usual.

**No fix is possible at QoS 2.** The server sees PUBREC, CONNECT and PUBCOMP both from this client and from one that delivered the message and lost its first PUBCOMP. Repeating the PUBLISH would duplicate the message for the second,
and MQTT forbids it. Granting only QoS 1 would take exactly-once delivery from all clients, since a CONNECT does not name its library.
