# FLD-3: a dead connection kept a removed key valid for 15 minutes

- **State:** fixed
- **Test:** `TestFetchAfterATimeoutUsesANewConnection` in `internal/auth`
- **Change:** Each fetch of `--jwks-url` uses a new connection, so a dropped one no longer delays the removal of a key. It costs one TLS handshake per fetch.

Found by an independent model tester at 8b2de0e. A firewall dropped the provider's HTTP/2 connection without a reset, and every fetch failed for 946 s.

**Cause.** `http.DefaultClient` pools connections, and a timeout ends only the HTTP/2 stream.

**Fix.** A transport without keep-alives. Health pings would also work, but need two more timeouts for a request that runs once a minute.

`jwks_dead_connection.py` and its control exit with 0. The test fails with keep-alives on.
