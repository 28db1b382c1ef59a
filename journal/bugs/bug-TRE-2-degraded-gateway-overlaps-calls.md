# TRE-2: a degraded gateway makes two members run the same call

- **State:** fixed
- **Test:** `TestPreemptedGatewayKeepsItsMembers` and `TestMoveFromASlowGatewayRepeatsNoRunningCall` in `internal/testing/sim`
- **Change:** A gateway that only loses its CPU for milliseconds keeps the connections of group members. After any other degraded gateway's move, the shards of the SDK's running calls wait for them, and those of its other unacknowledged messages for 200 ms.

Found by an independent model tester: beside a noisy neighbor, four or five calls per run overlapped their repeats.

**Cause.** A move ended the member as if it had left, which releases its shards at once.

**Fix.** A preempted gateway moves no member. Other moves store the deliveries as interrupted calls, which the worker announces as in [K18d](bug-K18d-long-call-overlaps-its-repeat.md) and then reports.
[TRE-2b](bug-TRE-2b-moved-mqtt-member-overlaps.md) covers the members that cannot.
