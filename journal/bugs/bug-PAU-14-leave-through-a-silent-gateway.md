# PAU-14: a member's leave is lost with its silent gateway

- **State:** open
- **Test:** `TestMemberLeavesWhileItsGatewayIsSilent` in `internal/testing/sim`
- **Known issue:** If an SDK member leaves its group in the second before it has noticed that its gateway is silent, the leave is lost. Its topics move after about 2.5 s, and what it acknowledged last is repeated.

Found by an independent model tester. In its [record](../release-record.md), a member's context ended just after its gateway's host had fallen silent. That paused its topics for 2.3 s, and repeated its last messages.
Four seeds of the simulator have 2.3 to 2.5 s, and less than 2 s if the member stays.

**Cause.** The member sends its leave to the silent gateway, and its standby connection goes on sending keepalives. After 0.9 s the client moves, and `resetMember` ends a leaving member instead of joining again.
The coordinator then waits for 1.5 s from the last keepalive.

**Failed attempt.** Joining again in order to leave would also report the successes. Doing so only while the standby is connected keeps `Consume` from waiting when no gateway is reachable.
That left the simulator's pause at 2.3 s, probably because its worker repeats the leave at each event, which ends that wait. It was not traced.
Sending no keepalive for a leaving member was not tried, since it helps only if the leave comes early in the silence.
