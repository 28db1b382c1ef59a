# PAU-7: a few phones waited for seconds on a gateway with a delayed output

- **State:** fixed
- **Test:** `TestPhonesLeaveAGatewayWhoseOutputToItsPeersIsDelayed` in `internal/testing/sim`
- **Change:** A gateway whose network is slow moves its phones and MQTT clients at 500 per second or more. A short fault therefore reconnects more of a small gateway's clients than before.

Found in the simulator, while tracing a lead of independent model testers. With its output to its peers delayed by 1.1 s or more, a gateway with 20 phones paused them for 2.3 to 5.5 s.

**Cause.** Its sessions timed out in turn, so it was degraded and never isolated. A degraded gateway spread its moves over 10 s to prevent a reconnect storm, however few clients it had.

**Fix.** Those moves are at most 2 ms apart. The test's longest pause fell from 2.4 to 0.6 s in 30 seeds. [PAU-8](bug-PAU-8-mqtt-resumes-on-a-degraded-gateway.md) has the clients that connect later,
and [PAU-7b](bug-PAU-7b-many-phones-wait-on-an-outlier.md) a gateway with many.
