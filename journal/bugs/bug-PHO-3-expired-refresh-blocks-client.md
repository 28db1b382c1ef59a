# PHO-3: a token refresh that expired in an outage closed every later connection

- **State:** fixed
- **Test:** `TestInvalidTokenRefreshIsRefusedAndKeepsThePreviousToken`, `TestInvalidTokenRefreshIsAnsweredBeforeTheCloseInVersion311`, `TestNarrowerTokenIsAnsweredBeforeTheClose` in `internal/gateway/mqtt`
- **Change:** An invalid token on `$hivelane/token` at QoS 1 or 2 gets reason 0x87 in MQTT 5, and the connection keeps its previous token. Any other refresh that closes the connection is acknowledged first.

Found by an independent model tester. MQTT.js reconnected 12 times in 12 s with a valid token, repeated its expired refresh, and was closed each time.

**Cause.** The gateway closed the connection without answering the publish, so it stayed first in the library's queue.

**Fix.** The refresh is always answered, after the publishes before it. MQTT 3.1.1 has no negative answer, so there the close follows a PUBACK, which its section 3.3.5 allows for a publish that is not authorized.

**Elsewhere.** A valid token that forbids the will or a subscription had the same loop. Both are removed at once, and the close follows the answer.

**Scripts.** `stale_refresh_blocks_client.py` and its control hold.
