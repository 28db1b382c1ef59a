# K53: light clients wait in an overload

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestOverloadSlowsSubjectsEquallyAndNotALightClient` in `internal/gateway`
- **Known issue:** In an overload, a light client's publishes wait in the brokers' queues behind those of the heavy ones: about 0.4 s, and up to 2 s at the onset. Only gateways with far more than 40,000 publishes/s each keep a shorter queue.

From the project's earlier records. The light client passes the gateway within 20 ms, but its acknowledgment took 103 ms in the test. At twice the capacity of five simulated hosts, its p99 was 0.4 to 0.5 s, and its longest wait at the onset 1.5 s.

**Cause.** Admission keeps a queue of 100 ms so that no broker idles, and a link is one ordered stream. A shorter queue [idled the nodes](../overload.md), and priority for light clients needs a second stream per link.

**Failed attempt.** A queue of 15 ms passes the test, with 18 ms. But at three times the capacity of five simulated hosts, the light p99 was still 0.22 s, and the goodput fell to 89% of the capacity in both seeds, below the promised 90%.

**At high rates** the queue is now [limited in publishes](../short-overload-queues.md), which took a light client beside 48 bulk publishers from 2 s to under 0.1 s, and 0.1 to 0.3 s at the onset.

The fleet with 73% goodput and 131 unknown outcomes could not be run again.
