# MOB-4c: an offer waits behind the backlog in a router's buffer

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestOfferPassesABacklogOnALinkWithALargeRouterBuffer` in `internal/gateway/mqtt`
- **Known issue:** During a catch-up on a slow link with a large router buffer, TCP fills that buffer, and answers and other topics wait behind it: 13 s at 64 kbit/s with CUBIC. BBR on the gateway's host (`net.ipv4.tcp_congestion_control`) halves that.

What remains of [MOB-4](bug-MOB-4-catch-up-fills-the-send-queue.md) after [MQT7-1](bug-MQT7-1-long-round-trip-starves-a-subscriber.md). With a buffer of 256 kB, the slowest offer that arrived in 30 s took 12.7 s with CUBIC and 6.4 s with BBR. In 9bf675b9, only 2 of 30 offers arrived.

A [send window](../send-window.md) that also limited the bytes in flight gave 3.4 s. Both of its versions starved feeds on other paths, which is the greater harm.
