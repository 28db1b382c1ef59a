# APP-4: unfinished TLS handshakes take a gateway to 1.9 times its memory limit

- **State:** fixed
- **Test:** `TestLargeUnfinishedHandshakesAreLimited` and `TestReadBeneathTLSEndsWithItsRecord` in `internal/driver/eventloop`
- **Change:** At most a sixteenth of `--max-connections` may wait in a handshake of over 8 KiB; a further one is closed. It needs no `finalize`.

It was found by an independent model tester: 4,352 connections without a token each sent 60 KB of a ClientHello, and a gateway with a limit of 256 MiB used 486 MiB.

**Cause.** The connection limit assumes 24 KiB per TLS connection, and such a handshake holds about 105 KiB.

**Fix.** Large handshakes have a limit of their own. One on all handshakes was rejected, since a few stalled ones would then delay every new client.

**Elsewhere.** 4,864 handshakes that stalled in their second flight, below 8 KiB, took 240 MiB. crypto/tls also never shrinks its input buffer, which doubled when a read held the start of the next record. A read now ends with its record.
With a limit of 1 GiB, 18,000 idle connections that had published 15 to 100 KB took 959 MiB instead of 1,068 MiB, in one run each; the bound is 1,088 MiB.

**Scripts.** `tls_connections_exceed_memory.py` and its control exit with 0, at 107 and 78 MiB.
