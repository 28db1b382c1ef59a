# K12: Paho stores a QoS 2 publish twice, and libmosquitto repeats deliveries

- **State:** documented, and no fault of the server: Paho breaks MQTT-4.3.3-6, and the second PUBREL for libmosquitto is an intended deviation that prevents a loss.
- **Test:** `TestPublishAfterItsPubrelIsANewMessage` and `TestEachRepeatedPublishGetsAPubrel`, and `TestNoCopyOfARepeatedQoS2DeliveryOutlivesItsRelease`, in `internal/gateway/mqtt`
- **Behavior:** Paho stores a QoS 2 publish twice if its PUBCOMP is lost (Python: and a reconnect fails), also with Mosquitto. libmosquitto repeats a QoS 2 delivery whose connection broke before its PUBREL; the gateway makes it do so, because the library would otherwise lose a later message.

From the project's earlier records. An independent model tester showed that the repeated delivery needs the gateway's second PUBREL: it showed in 3 of 3 runs, and in 0 of 3 with Mosquitto 2.0.11.

**libmosquitto** stores each repeated PUBLISH again, and delivers one copy per PUBREL. A copy without its PUBREL stays for the life of the process.

**Failed attempt.** The gateway sent one PUBREL, and the session never used that identifier again, for up to 9 repetitions in MQTT 5. `client_library_faults.py` then held.
But the copies outlive any record of the server, which gave a lost message ([VMQ-1](bug-VMQ-1-stale-copy-after-a-gap.md)) and a stopped client ([VMQ-5](bug-VMQ-5-copies-exceed-receive-maximum.md)). It was undone.
The PUBLISH must be repeated, since the server cannot tell a lost PUBREC from a lost PUBLISH, and no packet discards a copy. So the copy is delivered now, or later in place of another message.

**Fixed: the stale copy after two breaks in one delivery.** Session format 5 counts a delivery's repetitions, and each has a PUBREL, also when the PUBRELs are repeated. That needs `finalize`.
A copy still stays if the connection breaks between the answers to those PUBRELs, or if the session ends before them.

**Paho: no fix.** It repeats the PUBLISH after its PUBREL. A correct client sends the same bytes for a second, equal message that reuses the identifier and whose first copy was lost, and dropping that would lose it.
`client_library_faults.py` (`paho-twice`) shows it with Hivelane and with Mosquitto 2.0.11, one run each; the controls hold. Paho Go was not run.
