# GRP7-1: a gateway's restart discarded a running call's retry delay and attempt

- **State:** fixed
- **Test:** `TestRestartOfAGatewayKeepsTheRetryDelayOfARunningCall` in `internal/testing/sim`

An independent model tester sent SIGTERM to a gateway during a call, which then asked for a retry in 20 s. Attempt 1 was repeated at once. The fix of COG-4 had caused that. After SIGKILL, 9bf675b9 did it too.

**Cause.** A member reported only the successes of calls that had outlasted their join.

**Fix.** GroupCallEnd also names their failures. The coordinator passes them to the shard's owner before it frees the topics, and the owner applies each in place of the message's next delivery. Earlier gateways ignore them, and `Apply` is unchanged.

**Failed attempt.** The SDK first answered the message's next delivery itself, as it does for timeouts. That passed with one member. With three, the simulator repeated attempt 1 in two of three seeds, since the shard had moved.

**Cost.** Go programs must be rebuilt. [GRP7-1b](bug-GRP7-1b-late-failure-is-not-counted.md) covers a second handover. Of a failed batch, only each topic's first message counts the attempt.
