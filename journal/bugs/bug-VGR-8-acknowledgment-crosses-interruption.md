# VGR-8: a call that succeeds just as its stopping gateway ends the member is repeated

- **State:** fixed
- **Test:** `TestInterruptedCallIsReportedAfterTheNextJoin` in `internal/sdk/clientcore`, and `TestLateAcknowledgmentWaitsForTheStoppingGatewaysWrite` in `internal/gateway/group`
- **Change:** A group's call that ends just as its gateway's drain times out is no longer repeated. It needs the new SDK.

The rest of [K18](bug-K18-drain-timeout-repeats-call.md), found by an independent model tester, who measured a window of about 10 ms on loopback.

**Cause.** An ordinary acknowledgment that crossed the gateway's failure frame was dropped, and the SDK did not report that call again. A report that preceded the stopping gateway's write of the token was dropped too.

**Fix.** A drain recalls the shards of the running calls, so the SDK also keeps the digests of a call that overlapped a recall, until its next delivery. A report now waits up to 1 s for the write of a holder that is no longer a member.

**Replaced test.** The expected failure gave the ended member an ordinary acknowledgment, without an SDK. The fix is in the SDK, so its test is too.
