# Commit at the followers

## Problem

Classic Raft delivers after a round trip: ingress, leader, follower, leader, egress. The design commits at the follower
that completes a majority, which saves one hop and the prompt progress report that the leader would wait for. The
question was what that is worth, and whether it is safe together with elections and reconfiguration.

## Both ways

Commit a880859 plans no chains, so that only the leader commits, delivers and acknowledges, and every append asks for a
report at once. Commit 4848763 removes that again. `backend.toml`, 3 brokers and 3 gateways on 6 cores, 4 s runs,
alternating, on a quiet 32-core VM. Latency is that of the `cell_pricing` group; p99 is the median group's.

| Publishes/s | Commit at | p50, ms | p99, ms | Broker CPU, % |
|---|---|---|---|---|
| 7,600 | leader | 0.30, 0.26, 0.26 | 0.5, 0.4, 0.4 | 40, 35, 37 |
| 7,600 | followers | 0.24, 0.24, 0.24 | 0.4, 0.4, 0.4 | 32, 31, 33 |
| 300,000 | leader | 2.6, 1.8, 2.1 | 8.6, 4.4, 6.5 | 84, 90, 87 |
| 300,000 | followers | 2.1, 2.1, 2.0 | 5.5, 6.8, 5.8 | 83, 83, 82 |
| 450,000 | leader | 6.1, 4.6, 3.7 | 27.9, 18.2, 9.5 | 91, 93, 94 |
| 450,000 | followers | 3.9, 3.7, 3.3 | 11.3, 12.3, 10.9 | 88, 90, 90 |

The gain is real but smaller than expected: about 10% of p50 and 14% of broker CPU at low load, nothing outside the noise
at 300,000/s, and a better median run near saturation. On loopback a hop between two brokers is the cheapest one; the
gateways' socket writes set the latency. Across racks the saved hop is a whole network delay, which was not measured.

## Choices inside the design

- **Any replica that applies an entry may acknowledge it**, because the result depends only on committed state. So the
  duty needs no hand-over: whenever the chains change, the leader also answers everything in flight.
- **Only a direct frame establishes contact with a leader.** A forwarded append could arrive after the leader's
  step-down, and no heartbeat per shard would ever correct the follower.
- **Every member on record is replicated to**, voter or not. A removed member stays current until the catalog deletes it,
  so it neither campaigns nor stops being a source for backfill. Learners need no configuration entry.
- **A node's ID is its process start.** A restarted broker is simply another peer, so no frame needs an incarnation.
- **The log is separate from retention** and a few milliseconds long. That costs one copy per replica, and makes retention
  a byte stream with equal offsets on all replicas: backfill copies bytes, and a filter's cursor is an offset.
- **Progress reports wait up to 20 ms** and leave in slices of 64 KiB of entries. Sending all due reports at once was
  rejected on paper: at 270,000 entries/s per leader, it would apply 5,000 entries in one iteration.

## What went wrong

| Found by | Fault | Fix |
|---|---|---|
| Random schedules, seed 1835 | Two members with equal logs deposed each other forever, since each campaigned at once when it saw the other's term | A higher term always waits out one campaign timeout |
| Simulator, seeds 298 and 1278 | On 200 KB/s links a probe sat behind the backlog, counted as silence, and the leader resigned; retries then grew the log faster than it committed | Check-quorum has no timeout of its own. A missing member is reported explicitly, and a leader is busy by the age of its oldest uncommitted entry |
| Simulator with filters, seed 470 | The previous fix left a group of five stuck: an append was lost on a chain that was then replanned, and no later append revealed it | A stalled group asks its followers again |
| Pause test | A returning broker entered the chains before its other links were up: a 700 ms stall | It waits 2 s; a broken chain is reported at once; a result without a link goes through the leader |
| Simulator, short retention | An outage expired a subscribed topic's record, which gave a gap notice that skipped nothing | Log time stands still without a leader |

The first attempt to run the random schedules had no bound on frames per tick, so the livelock showed as a hung test.

## The model

`internal/broker/replica/model` searches all states of an abstraction in which any prefix may reach any member at any time.

| Bounds | States | Result |
|---|---|---|
| 4 members, one replacement, 2 terms | 52,414 | No violation |
| 3 members, 4 terms (in CI) | 188,645 | No violation |
| 4 members, one replacement, 3 terms (2 minutes) | 8,606,424 | No violation |
| 4 members, one replacement, vote floors, 2 terms (in CI) | 204,929 | No violation |
| The same with 3 terms (`-max-term 3`; run once, for 9 minutes, in a copy that stores 64-bit hashes of the states) | 42,819,122 | No violation |

It finds each of nine removed rules within 34,000 states. Committing an earlier term's entry is invisible with 3 terms,
which is why the second search exists. "Every member votes and campaigns" fails as a liveness check: after one crash no
member can win. Votes are collected in one step, and f = 2 is not modelled; the random schedules and the simulator cover both.

## A snapshot discarded a copy

Raft lets a snapshot replace a log that ends before it, because the snapshot contains those entries. Here it contains no
messages. An old leader held entries that its follower had committed, never learned of that, and lost them to a snapshot; the
follower then crashed before the backfill. One crash lost acknowledged messages, in 1 of 3,000 simulated seeds. The model cannot
show it, since it has no snapshots.

The receiver now applies its entries that the snapshot covers. It cannot apply its whole log, whose tail may have been
overwritten, so the snapshot lists the first index of each of the last 256 terms.
