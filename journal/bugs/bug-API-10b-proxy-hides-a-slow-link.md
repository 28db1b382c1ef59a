# API-10b: behind a buffering proxy, an answer waits for the proxy's buffer

- **State:** open
- **Outcome:** not reached
- **Test:** `TestAnswerPassesABacklogBehindAProxyOrAtAServicesStart` in `internal/gateway/mqtt`
- **Known issue:** If a client on a slow link catches up through a proxy that buffers, its answers and other topics wait for up to twice that buffer: about 15 s at 256 kbit/s. Use a separate connection for the catch-up.

What remains of [API-10](bug-MOB-4-catch-up-fills-the-send-queue.md). The [send window](../send-window.md) sees the proxy's acknowledgments. Only acknowledgments of the protocol would see the client, and QoS 0, HTTP and the released SDK send none.
