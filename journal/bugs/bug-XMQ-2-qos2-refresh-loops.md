# XMQ-2: Paho repeated an expired QoS 2 token refresh on every connection

- **State:** fixed
- **Test:** `TestQoS2TokenRefreshIsCompletedBeforeTheClose` in `internal/gateway/mqtt`
- **Change:** A token refresh at QoS 2 that closes the connection does so 2 s after its PUBREC, so that the client can complete it.

Found by an independent model tester, as the rest of [PHO-3](bug-PHO-3-expired-refresh-blocks-client.md).

**Cause.** The close followed the PUBREC at once, and Paho with a clean session repeats a PUBLISH whose PUBREL has no answer.

**Fix.** The connection continues for 2 s with its valid token. What the new token forbids is still removed at once.

**Scripts.** `paho_refresh_loop.py` and its control hold.
