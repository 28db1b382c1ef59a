# REC-8: a reconnect in a failover published the will that a DISCONNECT had discarded

- **State:** fixed
- **Test:** `TestDisconnectWhileTheWillsShardIsUnreachable` in `internal/gateway/mqtt`
- **Change:** A DISCONNECT is saved in the session after 10 ms if the will's cancellation takes longer, so the next connection does not publish that will. It works before `finalize`.

Found by an independent model tester: 13 to 17 wills in 1,080 reconnects while one broker paused. It is the second cause of [R4](bug-R4-will-after-disconnect.md). The same save stores the
DISCONNECT's session expiry.

`reconnect_publishes_discarded_will.py` and its control exit with 0, each without a will in 1,080 reconnects.
