# LED-1: a will followed a DISCONNECT after a short pause

- **State:** fixed
- **Test:** `TestTakeoverLeavesAWillToItsPausedGateway`, `TestWillOfADeadGatewayPrecedesTheNextPublish` in `internal/gateway/mqtt`

An independent model tester let 40 phones disconnect from a gateway that paused for 0.8 s, and resume on another. All 40 wills were published.

**Cause.** A takeover published the will after 250 ms without a release.

**Fix.** The will stays undecided for 10 s, or until the new connection publishes; see [presence](../mqtt-presence.md). It takes effect at `finalize`. [UNL-14](bug-UNL-14-will-of-an-unread-disconnect.md) is what remains.

**Cost.** If a gateway's machine fails, the will of a phone that reconnects and publishes nothing comes 10 s after its CONNACK, and not before it. A killed process has an [exit proof](../exit-proof.md), and no such delay.
