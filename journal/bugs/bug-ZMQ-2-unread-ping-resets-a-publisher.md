# ZMQ-2: an unread PINGRESP turned a normal close into a reset

- **State:** fixed
- **Test:** `TestThrottledConnectionGetsOneResponsePerPing` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester, as a regression of the first fix of [PER-2](bug-PER-2-rate-blocks-pings.md). Publishers that never read lost their last publish and their DISCONNECT.

**Cause.** Closing a socket with unread bytes discards its unsent ones.

**Fix.** No PINGRESP is unsolicited. `unread_ping_publishes_will.py` holds.
