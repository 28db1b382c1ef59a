# GRP10-4: while a gateway evicts, a hanging MQTT call never counts an attempt

- **State:** fixed
- **Test:** `TestGatewaysCloseCountsAnAttemptOnlyForAnOverdueCall` in `internal/gateway/group`, `TestOnlyAClientsFaultClosesItsMembersAsFailed` in `internal/gateway`

An independent model tester found it on real processes. 600 groups with messages of 1 MiB kept a gateway at its memory limit. An MQTT member whose handler hung on one message was evicted before each timeout, so every delivery was attempt 1. The message and the four valid ones behind it expired without a dead letter. The fix of [LIM10-2](bug-LIM10-2-read-ahead-evicts-healthy-workers.md) caused it, so no release has it.

**Cause.** That fix guarded only a token's expiry against closes that always precede the timeout.

**Fix.** The eviction of an MQTT member with a running call counts as its crash again, as in 9bf675b9. SDK members announce their calls, and still count no attempt.

**Failed attempt.** With the token's rule (a call that has taken over half of its member's lifetime), all eight deliveries in the tester's case were still attempt 1: on the overloaded gateway, a new member waited longer for the message than its call then ran.

**Cost.** A healthy MQTT call counts an attempt at an eviction, so repeated evictions can make a valid message a dead letter, which an operator can redeliver.
