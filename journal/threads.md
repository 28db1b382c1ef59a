# Two threads per node

## Problem

With one core per node, six nodes write to five peers in every iteration, and a message waits for up to a whole iteration at each
of three hops ([node-time-budget.md](node-time-budget.md)). Two thirds of the time is in socket calls, which need no shared state.
Three nodes with two cores each would have two peers, as the NATS servers do. On paper that halved the latency.

## What was built

Commit f827e24, removed by cd60adb. Two threads run the same iteration under one lock, and release it for batches of 20 writes or
12 reads. The tiers stay single-threaded. The second thread sleeps until more than one batch waits. Events and closes that
arrive during a call are handled, and it passes the transport's tests with the race detector.

## Measured

`backend.toml`, all roles on each node, runs of 3 s alternating on an idle 32-core VM. p99 in ms; every run was correct.

| Cores | Publishes/s | One core per node | Two cores per node |
|---|---|---|---|
| 6 | 375,000 | 6.1, 9.6, 7.0 | 20, 7.9, 78 |
| 6 | 450,000 | 5.2, 5.0, 4.4 | 541, 2,055, 1,166 |
| 12 | 675,000 | 6.6, 5.9, 5.9 | 3,909, 9.4, 8.4 |
| 18 | 825,000 | 6.5, 8.3 | 14, 15 |

Batches of 10 and 6, 40 and 24, or 70 and 40 calls changed nothing that mattered.

## Why it lost

I had put the serial part at 55 to 65% of a core at 450,000 publishes/s. In its good seconds it was 52%, and the threads made
184,000 writes/s. In others it was 70 to 100%: the same code runs up to twice as slowly as the host moves the virtual CPUs, and
the machine's hot state also crosses between the cores at every turn. With one core per node, a slow core only makes larger
batches, since most of its time is elastic. Here it saturates the lock, and the queue grows without bound.

Two cores can pay only if each owns its shards and clients and they share nothing but the links. That needs queues between the
threads and was not built.
