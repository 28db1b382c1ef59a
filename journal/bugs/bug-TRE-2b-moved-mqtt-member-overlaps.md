# TRE-2b: the call of a moved MQTT member overlaps its repeat

- **State:** fixed
- **Test:** `TestMoveOfAnMQTTMemberWaitsForItsCall` in `internal/gateway/mqtt`, and `TestMovedWorkerHasTimeToReachAGateway` and `TestNextJoinOfAMovedWorkerEndsTheWaitOfItsShards` in `internal/gateway/group`
- **Change:** A degraded gateway moves an MQTT group member only once it has acknowledged its deliveries, so that connection's other traffic stays slow for that long. A moved SDK member has 3 s to reach a gateway; the shards of its unacknowledged messages wait for that, or for its next join.

The rest of [TRE-2](bug-TRE-2-degraded-gateway-overlaps-calls.md), found with its fix. An independent model tester showed the SDK's cases on real processes (QGR-2): a member that lists no other gateway, or needs over 200 ms to reach one.

**Cause.** A move released an MQTT member's shards at once, since MQTT has no packet that could announce a call. Those of an SDK member waited only 200 ms for its announcement.

**Fix.** The gateway drains an MQTT member, and closes its connection after the last PUBACK or at the member's timeout. For an SDK member, the lease names the worker,
and the next holder waits for 3 s unless the membership record shows its next join. A fixed wait would have paused every busy member.

In one run on real processes, a gateway was stopped for 250 of every 270 ms. The calls of an MQTT member and of an SDK member with one gateway both overlapped before the fix, and neither was repeated with it.

A member whose gateway is isolated or hangs is cut off, and can still overlap the next holder if it uses MQTT or reaches no gateway in time, as the manual says.

**Cost.** An MQTT member with a delivery in flight moves one round trip of the slow link later. W1 takes precedence over the 2 s of G14 there, and for the shards of an SDK member that cannot join again because one of its calls still runs.
