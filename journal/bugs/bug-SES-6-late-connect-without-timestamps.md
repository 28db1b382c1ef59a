# SES-6: without TCP timestamps, an abandoned CONNECT took over a later connection

- **State:** fixed
- **Test:** `TestRepeatedSynAckBoundsTheRoundTripWithoutASample` in `internal/driver/eventloop`
- **Change:** A CONNECT that was delayed together with its TCP handshake replaces no later connection, also without TCP timestamps. Such a connection is closed if its SYN-ACK was repeated three times, and the client reconnects.

Found by an independent model tester. The path failed for 4 s after the SYN-ACK, with the symptoms of [MQTT-4](bug-MQTT-4-late-connect.md).

**Cause.** The socket exists only from the client's late ACK, so the delay shows only as its round trip. After a repeated SYN-ACK, the kernel takes no such sample without timestamps.

**Fix.** The number of repetitions then bounds that time. A connection from a SYN cookie has neither; see [SES-6b](bug-SES-6b-late-connect-from-a-syn-cookie.md).

**Scripts.** `late_connect_after_partition.py` and its control hold. The test covers only the computation, since the case needs a firewall rule and a kernel setting.
