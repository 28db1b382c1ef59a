# K43: a listening phone waits for a delayed gateway

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestListeningPhoneLeavesADelayedGateway` in `internal/testing/sim`
- **Known issue:** If a gateway's traffic is delayed by over 1.1 s in both directions, its MQTT clients and listening phones pause for over 2 s. The load balancer should treat such a host as silent, which was not measured.

From the project's earlier records. An independent model tester measured 2.7 s for MQTT clients. These are the longest pauses of a listening phone in three simulated seeds.

| Delay | Only the output | Input and output |
|---|---|---|
| 0.7 s | 0.70 s | 1.40 s |
| 1.1 s | 1.10 s | 1.99 s |
| 1.5 s | 1.50 s | 2.39 s |
| 1.7 s | 1.70 s | 2.59 s |

The gateway needs its links' timeout to learn of the fault, and its request to move then takes the delay. The client sends nothing that could find it sooner, as in [K42](bug-K42-listeners-wait-for-their-keepalive.md).

**Failed attempt.** In the trace, the gateway is isolated after 0.88 s, and its request arrives 1.5 s later. Heartbeats every 100 ms instead of 300 ms left all of 20 seeds above the limit, with up to 2.49 s.
At a delay of 2 s, even an immediate request comes too late, so only the client's own pings can keep the limit.
[K41](bug-K41-phones-lose-a-zone.md) has the publishing phones in a lost zone.

**Behind the [load balancer](../load-balancer.md).** A check times out after 150 ms, so such a delay looks like a silence, and the balancer's close does not pass through the delay. The test machine's kernel has no netem, so this was not measured.
