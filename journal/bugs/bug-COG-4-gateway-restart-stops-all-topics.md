# COG-4: a gateway's restart stopped a member's topics for its longest call (also ADO-2)

- **State:** fixed
- **Test:** `TestRestartOfAGatewayDelaysNoTopicBehindASlowCall` in `internal/testing/sim`

Two independent model testers sent SIGTERM to the host of a member that was in a call of 20 s. Its other topics waited 17.9 to 20.1 s. After SIGKILL they waited 0.1 s.

**Cause.** A stopping gateway started no call, and asked the client to move only after the last one.

**Fix.** The gateway tells its members that it is stopping. The SDK then dials the other servers, and takes its calls along as soon as one answers. The pause was 0.01 s on real processes.

**Rejected.** A GoAway at once would need no new SDK. But a worker that lists only this gateway would lose its member after 1.5 s, and others would repeat its running calls. For the same reason, a shutdown of the cluster still waits for the calls.

**Cost.** Go programs must be rebuilt.
