# LIM10-2: the read-ahead of many groups evicts healthy workers, which counts as their crash

- **State:** fixed
- **Test:** `TestBacklogsOfManyGroupsStayWithinTheGatewaysBuffers` and `TestGatewaysCloseCountsAnAttemptOnlyForAnOverdueCall` in `internal/gateway/group`, `TestOnlyAClientsFaultClosesItsMembersAsFailed` in `internal/gateway`, `TestCloseThatTheGatewayDecidesCountsNoAttempt` in `internal/testing/sim`

An independent model tester found it on real processes. 600 groups of two SDK members joined a backlog of 210,000 messages on three hosts with `--memory-limit 400MiB`. The gateways closed a worker every few seconds. 903,000 deliveries in a minute had a second attempt, topics were in two calls at once, and with a retention of 150 s about 65,000 valid messages became dead letters. 9bf675b9 has it too.

**Causes.** A member's queues were charged to its connection, but only its own limit of 1 MiB stopped its feed. And every close without a leave counted as the member's crash, even one that the gateway had decided.

**Fix of the close.** `Disconnect` records its cause. An eviction, an operator's disconnect, a ban, a removed key, a token's expiry and a transient failure of an MQTT session now move the members, and count no attempt. These still count, since a message can cause them on every worker:

- An idle timeout, an invalid request, and an MQTT close for a refused request or a quota.
- The takeover of an MQTT session, which means that the worker has lost its connection.
- The eviction of a connection whose send queue has not moved for 100 ms.
- The eviction of an MQTT member with a running call ([GRP10-4](bug-GRP10-4-evictions-hide-a-hanging-call.md)).
- A member whose timeout has passed at the close.
- An MQTT call that has taken over half of its member's lifetime when the token expires. Tokens that are shorter than the timeout would otherwise repeat a hanging call forever.

**Fix of the read-ahead** (`group/read_ahead.go`). The members charge one budget for each message. Below 5/8 of the buffers' capacity nothing changes. Above it, each reads within an equal share of a further 2/8, which counts its queues and the strands that wait for a call, and frees its spare buffers. A member with empty queues or a starved call may always read. The first version counted deliveries too, which caused [GRP10-1](bug-GRP10-1-slow-call-fills-the-share.md) and [GRP10-2](bug-GRP10-2-share-limits-running-calls.md); the result and the cost below are its measurements. [LIM10-2b](bug-LIM10-2b-starved-members-exceed-the-share.md) remains.

Two other designs were rejected without a measurement. A fixed share slows one busy member among many idle ones. With a threshold that is a fraction of the free memory, the first members take nearly everything, and the later ones read single messages until those backlogs end.

**Result.** The tester's case has no second attempt and no overlap, also with the retention of 150 s. With the capacity forced to 0 and to 16 KiB, the simulator's group seeds under faults passed, and no blocked member was idle for 5 s. Two tests of delays and throughput failed there, as a member then has only a few messages at a time.

**Cost.** In that case, on five shared cores, the groups handled 4.9 million messages in 45 s, against 5.7 million with 2,000 MiB. The nodes used 61 to 73% of a core instead of about 40% (one run each). Members that each hold one very large message can still exceed the limit together; that eviction counts no attempt for a worker that reads.
