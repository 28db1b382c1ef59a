# K12: Paho stores a QoS 2 publish twice, and libmosquitto repeats deliveries

- **State:** open
- **Test:** `TestPahoStoresOnceAfterALostPubcompAndAFailedReconnect` (expected failure), `TestLibmosquittoReceivesOnceAfterALostPubrec`, `TestRepeatedQoS2DeliveryReachesLibmosquittoOnce` and `TestCopiesOfRepetitionsStayBelowTheReceiveMaximum` in `internal/gateway/mqtt`
- **Known issue:** Paho stores a QoS 2 publish twice if its PUBCOMP is lost (Python: and a reconnect fails), also with Mosquitto. After `finalize`, libmosquitto no longer repeats a delivery after a broken connection, until its session has had 9 repetitions in MQTT 5, or 1,024 in MQTT 3.1.1.

From the project's earlier records. An independent model tester showed that the repeated delivery came from the gateway: it showed in 3 of 3 runs, and in 0 of 3 with Mosquitto 2.0.11.

**libmosquitto: fixed within a limit.** It stores each repeated PUBLISH again, and delivers one copy per PUBREL. The gateway sent a second PUBREL, so that the copy would not replace a later message with that identifier.
Now session format 5 lists the identifier, and the session never uses it again. That also covers two repetitions of one delivery.
The copies still count against the library's Receive Maximum of 20, at which it exits. So beyond the limit, and before `finalize`, the second PUBREL remains: a repeated message does less harm than a stopped client.
The list costs up to 2 KiB in each save.

`TestQoS2DeliveryResumesAtItsStage` expected both PUBRELs and now expects one. `TestStockClientsReceiveQoS2OnceThroughAGatewaysDeath` no longer ignores libmosquitto's repeats.

**Paho: no fix.** It repeats the PUBLISH after its PUBREL. A correct client sends the same bytes for a second, equal message that reuses the identifier and whose first copy was lost, and dropping that would lose it.

| Case of `client_library_faults.py`, one run each | Hivelane | Mosquitto 2.0.11 |
|---|---|---|
| `libmosquitto-repeat` | Holds | Holds |
| `paho-twice` | Stored twice | Stored twice |

The controls hold. Paho Go was not run.
