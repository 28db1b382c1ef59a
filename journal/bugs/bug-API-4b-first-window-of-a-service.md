# API-4b: a service's first send window is too large for a slow link

- **State:** open
- **Test:** `TestAnswerPassesABacklogBehindAProxyOrAtAServicesStart` in `internal/gateway/mqtt`
- **Known issue:** If an SDK client with the default keepalive starts a catch-up on a slow link, its answers and other topics wait behind up to 512 KiB: 14 s at 256 kbit/s. Set `WithKeepalive` to 30 s on such a link.

What remains of [API-4](bug-MOB-4-catch-up-fills-the-send-queue.md). A smaller first [send window](../send-window.md#wrong-guesses) was tried, and made a busy service on a distant path pause for 7.4 s instead of 3.0 s after a move.
