# VMQ-8: with TLS, a Paho Python publisher dies when its gateway is killed

- **State:** fixed
- **Test:** `TestStockClientsReconnectWithTLSAfterAGatewaysDeath` in `internal/gateway/mqtt`
- **Change:** None for users: the first fix of K33 caused it, and was corrected before any release.

Found by an independent model tester: each of 10 programs with a manual loop ended with `SSLEOFError` in `publish()`.

**Cause.** The fix of [K33](bug-K33-tls-clients-stop.md) reset every connection that owed no answer. A publisher writes without owing one, and its first write fails after a reset.

**Fix.** Only a connection that has subscribed and never published is reset.

**Scripts.** `paho_tls_gateway_kill.py` and its control hold.
