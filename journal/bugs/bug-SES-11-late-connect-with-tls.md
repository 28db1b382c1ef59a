# SES-11: with TLS, an abandoned CONNECT took over a later connection after a short partition

- **State:** fixed
- **Test:** `TestRetransmissionDoesNotRestartTheRequestAge` in `internal/driver/eventloop`
- **Change:** None beyond MQTT-4.

Found by an independent model tester. The path failed for 4 s after the server's handshake messages, with the symptoms of [MQTT-4](bug-MQTT-4-late-connect.md).

**Cause.** The age counted from the kernel's last send, which each retransmission restarts.

**Fix.** After a retransmission it counts from the accept. HTTP requests use the same age.

**Scripts.** `late_connect_after_retransmission.py` and its control hold. The test covers only the computation, since the case needs a firewall rule.
