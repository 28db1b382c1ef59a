# PER-7: slow HTTPS uploads count as large handshakes

- **State:** fixed
- **Test:** `TestFirstRecordOfAnHTTPRequestIsNoLargeHandshake` in `internal/driver/eventloop`
- **Change:** See APP-4. No release had this bug.

A regression of APP-4, found by an independent model tester: 18 of 60 concurrent uploads of 20 KB were reset by a gateway with `--max-connections 256`.

**Cause.** The handshake reads the start of the first request to tell HTTP from WebSocket. That needs the whole TLS record, with up to 16 KiB of the body.

**Fix.** After a TLS handshake that was not large, one record does not count during that read.
