# MQT9-7c: a failed message can expire if its gateway dies while it awaits a last attempt

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestFailedMessageWithAnAttemptLeftOutlastsItsGateway` in `internal/gateway/group`
- **Known issue:** With a retention below about 30 s, a failed message can expire with a gap notice, and no dead letter, if the gateway of its group's last member dies in the message's last 5 s while a further attempt is still due. Below about 10 s, it can also without such an attempt. Use a longer retention, or members on two gateways.

What remains of [MQT9-7b](bug-MQT9-7b-retention-below-a-members-timeout.md). No other gateway may act for 3.5 to 5 s after that death. So in its last seconds a message can have attempts or a certain dead letter, but not both.

Nor is a message given up before half of its retention, which is too late if that half is shorter than the takeover. In the harness, that lost dead letters with a window of 2 or 3 s, and under a rule of 5 s for a member with the timeout of 3 s.

**Attempt.** The margin of every failed message was at least that time, up to four fifths of a rule. No kill then lost a dead letter, at any quarter second of the last 9 s under eight rules of 5 to 25 s. But it brought [GRP9-3](bug-GRP9-3-pause-counts-as-a-long-call.md) back, whose test failed: a valid message became a dead letter at the first crash of its worker, with no second attempt. Without any fault, a rule of 5 s also left only 1 to 1.5 s for retries, instead of 4 s.

Applying it only to failures that a handler has reported would avoid the first cost and keep the second, so that was not built. A hidden dead letter during those seconds has the costs that [GRP7-6d](bug-GRP7-6d-failed-messages-still-expire.md) lists, since under such a rule they begin at about the first failure.
