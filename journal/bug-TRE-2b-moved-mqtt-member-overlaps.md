# TRE-2b: the call of a moved MQTT member overlaps its repeat

- **State:** open
- **Test:** `TestMoveOfAnMQTTMemberWaitsForItsCall` in `internal/gateway/group`
- **Known issue:** If a slow or starved gateway moves a group's MQTT member, or an SDK member that lists no other or needs over 200 ms to reach one, its running call can overlap the repeat. Fencing tokens reject its writes.

The rest of [TRE-2](bug-TRE-2-degraded-gateway-overlaps-calls.md), found with its fix.

MQTT has no packet by which a worker could announce a call on its next connection. The gateway could only keep the connection until the PUBACK, but it cannot tell a running call from a delivery or a PUBACK that its slow link holds.
The member's topics would then pause for up to its timeout of 30 s, against B10.

An independent model tester showed the SDK's cases on real processes (QGR-2). A wait of 1.5 s would cover them. It was not tried: every shard with a delivery in flight would pause that long after the fault's detection, against G14.
