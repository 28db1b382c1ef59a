# ZMQ-1: an unsolicited PINGRESP reset a closed publisher

- **State:** fixed
- **Test:** `TestThrottledConnectionGetsOneResponsePerPing` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester, as a regression of the first fix of [PER-2](bug-PER-2-rate-blocks-pings.md). `mosquitto_pub -l` lost about 50 of 300 messages, and its will was published.

**Cause.** The size of the receive queue does not show whether a close waits behind the TCP window. A closed socket answers a write with a reset.

**Fix.** No PINGRESP is unsolicited. `ping_resets_closed_publisher.py` holds.
