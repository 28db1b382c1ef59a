# SES-6b: an abandoned CONNECT from a SYN cookie took over a later connection

- **State:** fixed
- **Test:** `TestAbandonedConnectOfUnknownAgeReplacesNoConnection` in `internal/gateway/mqtt`
- **Change:** An MQTT connection that comes from a SYN cookie without TCP timestamps gets its CONNACK 0.5 s later, and is dropped with its publishes if its client has closed it by then and the session has had another connection within 2 minutes.

It followed from the code of [SES-6](bug-SES-6-late-connect-without-timestamps.md), and was reproduced on real processes with `tcp_syncookies` at 2. With timestamps it did not occur.

**Cause.** The kernel keeps no state before a cookie's ACK, so it has neither a round trip nor a count of repetitions. The connection's age counted from the late ACK.

**Fix.** The driver reports that case. A client has closed a socket that it has given up, and its FIN follows the late bytes within a few round trips. So the handshake waits 0.5 s for it before it claims the session.
A closed one may be as old as a cookie can be, which is 2 minutes. [SES-6c](bug-SES-6c-closed-connect-of-unknown-age.md) is what remains.

**Scripts.** `late_connect_after_partition.py` holds with `SYNCOOKIES=2`. The test replaces the driver, since a cookie needs a kernel setting.
