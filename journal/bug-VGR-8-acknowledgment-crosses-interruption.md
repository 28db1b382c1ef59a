# VGR-8: a call that succeeds just as its stopping gateway ends the member is repeated

- **State:** open
- **Test:** `TestAcknowledgmentThatCrossesTheInterruptionRepeatsNoCall` in `internal/gateway/group`
- **Known issue:** A group's call is repeated if it ends within about a round trip of the moment at which its gateway's drain times out.

The rest of [K18](bug-K18-drain-timeout-repeats-call.md), found by an independent model tester, who measured a window of about 10 ms on loopback. W3 excludes such calls.

**Cause, from the code.** An ordinary acknowledgment that crosses the gateway's failure frame is dropped, and the SDK does not report that call again. A report that precedes the stopping gateway's write of the token is dropped too.

No fix was tried. The SDK would have to keep the digests of every batch until the gateway confirms its acknowledgment, for which the protocol has no frame.
