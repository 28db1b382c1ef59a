# An overload at high rates

## Problem

[Admission](overload.md) was tuned in the simulator, at a few thousand publishes per second. On real processes, 48 bulk publishers on 2 CPUs made a client with
190 publishes/s wait for up to 2.2 s. `backend.toml` far above the capacity also lost goodput within seconds.

## Causes

A trace of the windows showed up to 185,000 unanswered publishes per gateway:

- The window is a time. At 350,000/s, its 100 ms are 35,000 publishes, and the brokers are as busy with a tenth of that.
- The queue lengthened itself. It made the links pace and the nodes look paused, which added up to 260 ms to the time in transit.
- The first second of the overload became the *usual rate*, which may queue for 500 ms.

In `backend.toml` the loop was the limit instead. It read each of 70 publishers in turn, up to 64 KiB each, so every client waited 100 to 200 ms for its read.
Those reads admitted more work than the iteration's reads from peers could finish. In the worst runs, egress then moved its feeds to other sources, and a node made 70 MB/s of garbage.

## Options

The light client beside 48 `hivelane pub`, in periods of 5 s, one run each on a busy VM. The goodput was 340,000 to 820,000/s in every variant.

| Variant | Longest wait in the first period | Later: p50; longest |
|---|---|---|
| Before | 690, 1,243 ms | 110 to 400; 1,500 to 2,200 ms |
| At most 4,096 publishes while the cluster has a queue | 3,118 ms | 13; 59 ms |
| That, and the usual rate does not rise during a queue | 1,114 ms | 14; 66 ms |
| Those, and at most 32,768 without a queue | 2,971 ms, and 33 refusals | 13; 783 ms |
| **Those, and 4,096 plus the burst without a queue** | 292, 300 ms | 13; 55 ms |

With that limit, a single `hivelane pub` of 3 million lines took 15% longer. The limit therefore includes 10 ms of the gateway's rate, with which it took 2.1 to 2.5 s
against 2.2 to 2.9 before. Such a client now waits for turns, so the gateway reports an overload only if it has a queue or several waiting clients.

`backend.toml` offered 1,125,000/s to 6 cores of an idle VM, in three alternating rounds. All variants read light clients first.

| Variant | Thousand publishes/s | A light publisher's p50, ms |
|---|---|---|
| Neither limit | 855, 770, 694 | 19, 19, 38 |
| The limit on the queue | 773, 786, 629 | 21, 18, 28 |
| **That, and bulk clients are read in one iteration of four while peers have a backlog** | 877, 812, 819 | 14, 17, 16 |
| Those, and 8,192 publishes at the usual rate too once acknowledgments are 30 ms late | 839, 807, 733 | 14, 15, 15 |

The last would also throttle all publishers for one slow host, and was dropped. Before light clients were read first, that p50 had been 84 to 160 ms, on the busy VM.

## Result

Commit c8d71f30, with the brokers' changes and a new optimization profile. 1,050,000/s were offered to 6 cores of an idle VM, in three alternating rounds.

| Build | Thousand publishes/s | Thousand failed requests |
|---|---|---|
| c8d71f30 | 810, 906, 885 | 110, 57, 296 |
| d4d5e483 | 711, 710, 763 | 1,104, 893, 785 |
| 8b2de0e | 691, 762, 747 | 839, 676, 681 |

**The goal of 1,000,000/s was missed.** An earlier series had shown 15% less goodput for d4d5e483 than for 8b2de0e. It did not reproduce, and one build's runs differ by up to 25%.
d4d5e483 did have more failed requests in every round; that was not traced.

The light client beside 48 bulk publishers waited at most 92 and 128 ms in two runs with the final limit, including the onset, and none of its publishes failed.

## What remains

- An overloaded node spends 4 µs per publish in Go and 2 in the kernel, so 6 cores cannot reach 1,000,000/s with any admission.
- A CPU overload counts as a congestion. `hasBackloggedMember` then takes 2% of the time, and the producers' histories 2.5%.
- The limit does nothing below about 40,000 publishes/s per gateway, so [K53](bugs/bug-K53-light-clients-share-the-queues.md) stays open.
