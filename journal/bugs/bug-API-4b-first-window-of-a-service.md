# API-4b: a service's first send window was too large for a slow link

- **State:** fixed
- **Test:** `TestAnswerPassesABacklogBehindAProxyOrAtAServicesStart` in `internal/gateway/mqtt`

A service started with a [send window](../send-window.md#wrong-guesses) of 512 KiB, so that it kept up on a distant path. At 256 kbit/s, a read beside its first catch-up took 14 s.
Since [MQT7-1](bug-MQT7-1-long-round-trip-starves-a-subscriber.md), the window does not limit the bytes in flight. All clients start with 16 KiB, and the read takes 1 s.
