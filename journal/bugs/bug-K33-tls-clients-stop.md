# K33: with TLS, `mosquitto_sub` and Paho Python stop when their gateway is killed

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestStockClientsReconnectWithTLSAfterAGatewaysDeath` and `TestStockClientsReconnectWithTLSAfterADrain` (Paho's part is an expected failure) in `internal/gateway/mqtt`
- **Known issue:** With TLS, Paho Python 1.6.1 stops if a write fails, and libmosquitto stops if its gateway is killed after it has published or while it has an unacknowledged delivery; both also do so with Mosquitto. A drain can stop one that still writes after the gateway has waited 1 s for its acknowledgments. An idle libmosquitto subscriber now reconnects.

From the project's earlier records. After a SIGKILL, `mosquitto_sub` exited with "The connection was lost", and a Paho handler that wrote ended with `SSLEOFError`. Both did the same when Mosquitto 2.0.11 was killed (one run each). Paho also did after a SIGTERM of either.

**Cause.** libmosquitto takes the end of a TLS stream without close_notify for a fatal error. Paho does not catch the exception of a failed TLS write.

| The kernel ends the connection with | Idle `mosquitto_sub` | Paho, before its PUBACK | Paho, before two writes |
|---|---|---|---|
| FIN | Exits | Continues | Exits |
| RST | Continues | Exits | Exits |

**Partial fix** (`crash_reset.go`). Resetting every connection would move the fault to Paho's workers. So a TLS connection on the MQTT port has `SO_LINGER` 0 only if it has subscribed and not published, and while it has no delivery in flight. A normal close is unchanged.
Nothing that a dead server can prepare helps the last column.

**Cost.** Two system calls each time such a connection goes from idle to busy and back; not measured. A Paho subscriber whose first publish on the connection follows the kill, before its loop reads again, now fails at that write instead of the second. The first version did that to every publisher ([VMQ-8](bug-VMQ-8-reset-stops-paho-publisher.md)).
