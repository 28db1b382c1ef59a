# PAH-2: Paho Python reports a refused publish as a success

- **State:** open
- **Outcome:** no fix is possible
- **Test:** `TestPahoPythonPublishesWithCounters` in `internal/gateway/mqtt`
- **Known issue:** In MQTT 5, Paho Python 1.6.1 calls `on_publish` for a refused publish as for a stored one, since it discards the reason code. That covers every refusal: a forbidden, invalid or oversized publish, a quota, full brokers, a failed condition and a counter out of order. Use a library that passes the code on, or MQTT 3.1.1, in which a refused publish gets no answer.

**Cause.** `_handle_pubackcomp` and `_handle_pubrec` parse the reason code and discard it. After a refusing PUBREC, the
library sends a PUBREL, and takes any PUBCOMP for a success.

**Why no server can fix it.** A CONNECT does not name its library, and a server can only answer a publish or not.

| The gateway | Paho Python | A library that reads the code |
|---|---|---|
| Answers, with any code | Reports a success | Reports the refusal |
| Answers, and then closes with that code | Reports a success, and then a disconnect | Loses its connection, and `mosquitto_pub` exits |
| Does not answer, and closes | Repeats the publish on every connection | The same, as in MQTT 3.1.1 |
| Neither answers nor closes | Stops after 20 refusals, its limit of publishes in flight | Stops too |

The last two violate MQTT-4.3.2-4, and take from every program of d4d5e483 the codes that its manual promises. At QoS 2
the PUBREL reveals the library, but only the last two rows are left for its PUBCOMP.

What a server can do is to refuse less. An outage, a rate limit and an unknown outcome already get no code
([mqtt-failure-answers](../mqtt-failure-answers.md)), and [PAH-1](bug-PAH-1-overtaken-counters-are-refused.md) was the one
refusal that a correct program met in a healthy cluster. A quota or full brokers can last for a whole window, and a
publish that waited for them would hold back the deletions that end them.
