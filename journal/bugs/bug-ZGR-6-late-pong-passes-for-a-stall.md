# ZGR-6: a pong that is read late passes for a stall

- **State:** fixed
- **Test:** `TestStepOfTheClientsClockEstimateIsNoStall` in `internal/gateway`
- **Change:** See PER-8. No release had this bug.

A regression of PER-8, found by an independent model tester: a busy handler's publishes took up to 3.3 s.

**Cause.** A pong that waited behind deliveries moves the SDK's estimate of the gateway's clock back, which raises the transit age.
Since [ZGR-1](bug-ZGR-1-slow-upload-passes-for-a-stall.md), that counts only after a silence of the connection.
