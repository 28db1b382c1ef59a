# PAU-14: a member's leave was lost with its silent gateway (also RCK-5, RCK-6, U1 and U3)

- **State:** fixed
- **Test:** `TestMemberLeavesWhileItsGatewayIsSilent` in `internal/testing/sim`

Independent model testers found these in their [records](../release-record.md). A member's context ended just after its gateway had fallen silent:

- Its topics paused for 2.3 s, and its last messages were repeated (PAU-14).
- The gateway later took the close for a crash, so 25 to 38 messages had the attempt 2 (RCK-5, U1; `TestLeaveThroughAnInterruptedConnectionCountsNoAttempt`).
- If the gateway's isolation ended meanwhile, its late detach restarted the member's timeout, and the pause was 3.9 s (RCK-6, U3; `TestLateDetachPostponesNoTimeout`).

**Cause.** Only the old gateway could learn of the leave. The SDK ended a leaving member when its connection ended.

**Fix.** The member joins through its next gateway, reports its successes, and leaves there. That join also voids whatever the old gateway sends later. The simulator's pause is 0.9 s. From peer protocol 7 on, a detach does not extend a timeout of which less than 0.75 s are left.

A member can also leave an isolated gateway just as that recovers, which was U1 as first described. It showed in one of ten staged recoveries. So a close within 2 s after an isolation counts no attempt (`TestCloseJustAfterAnIsolationCountsNoAttempt`).

**Failed attempt.** An earlier one did the same, but a second call of `LeaveGroup` ended the wait, and the simulator's worker calls it at each event. The wait now has its own deadline.

**Cost.** If no gateway is reachable, a leave waits for 1.5 s, or for 5 s if it has successes to report. Go programs must be rebuilt.
