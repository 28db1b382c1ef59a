# PAU-11: acknowledgments take over 2 s after a cut from a commit point to a gateway

- **State:** fixed
- **Test:** `TestAcknowledgmentsAfterACutFromTheCommitPoint` in `internal/testing/sim`
- **Change:** If a gateway stops receiving from a follower that acknowledges its publishes, acknowledgments take about 1.1 s instead of up to 2.5 s.

A model tester found it with real processes: 18 brokers on six hosts, five replicas and 2,000 publishes/s. All packets from one broker host to one gateway host were dropped for 4 s.
Acknowledgments took 2.16 to 2.41 s in 4 of 6 cuts, and 2.07 to 2.44 s in 4 of 6 at d4d5e483.

## Cause

The commit point sends each result to the gateway. It also relays it through the other members only once its own session has ended, or the gateway has reported it as slow (`shard.Apply`).
The two ends of that session time out independently. One simulated run with 18 brokers:

| After the cut | Event |
|---|---|
| 1.03 s | The proposals time out, and their retries' results are lost too |
| 1.32 s | The gateway's session times out, and the producer retries again |
| 1.37 s | The commit point's session times out. It has just sent the results of those retries into it, and relays only later ones |
| 2.34 s | After another `failover.ResultTimeout`, the third retries are acknowledged |

If the commit point times out first, the second retries succeed. So neither f = 2 nor a large cluster is needed: the latter only has a longer link timeout.

A plain one-way block in the simulator gave at most 1.26 s in 60 runs, because the gateway's frames and its reset still reach the broker.
Real TCP stops sending new data without acknowledgments, so the test also blocks the reverse direction after 200 ms. That step is a model, which no packet capture has confirmed; the resulting delays match the real ones.

## Fix

A result is also relayed while the origin's session has been silent for 1.5 heartbeat periods. The longest acknowledgments of 20 seeds:

| Replicas | Brokers | Seeds above 2 s | Before | Relay while silent | Relay always |
|---|---|---|---|---|---|
| 3 | 4 | 12 | 2.13 s | 1.05 s | 0.01 s |
| 5 | 6 | 13 | 2.18 s | 1.07 s | 0.01 s |
| 3 | 18 | 9 | 2.41 s | 1.09 s | 0.01 s |
| 5 | 18 | 9 | 2.41 s | 1.10 s | 0.01 s |

Relaying always confirms the cause, but costs two frames per other member for every result.
The fix adds those frames only for a gateway that sends nothing, and so has no new proposals on that link. It does not help if the gateway's frames keep arriving while its reset is lost.
