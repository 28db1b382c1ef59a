# The catalog: reports, status and discovery

## Problem

Brokers share one core with a latency-critical event loop, and the catalog's leader is one of them. The control plane has to be
nearly free in steady state, survive 1,000 nodes, and still never call a broker ready from an old report.

## Deltas in both directions

A Raft entry is the difference between two states, and the same bytes go to every broker. Reports are differences too, so a
steady heartbeat has no replica in it. Best of 30 runs, with 300 brokers and 1,024 shards:

| Message | gob: size, encode, decode | JSON: size, encode, decode |
|---|---|---|
| Whole state, sent once per broker start | 169 KB, 1.8 ms, 1.5 ms | 512 KB, 1.3 ms, 6.7 ms |
| Change of 51 shards, as in a repair at 60 brokers | 8 KB, 0.06 ms, 0.14 ms | 23 KB, 0.05 ms, 0.33 ms |

I expected gob to encode faster too, and it does not. It stays for the decoding, which every broker does. The leader still
spends more than a millisecond on a whole state when a broker starts. In an idle cluster of five, the leader used about 2% of a
core more than the others (7.0 against 5.2), mostly for Raft heartbeats.

One rebalance of five brokers first took over 40 catalog versions, because each few finished backfills became one deletion.
Deletions are now batched every 200 ms.

## Status from fresh reports

Periodic reports are up to a second old, which is enough to call a dead broker in sync. So a query makes the leader poll every
broker (68 ms with 1,000 nodes in one process), and concurrent queries share a poll.

That was not enough. After a restart, status intermittently showed unavailable shards for 1.5 s, with no such outage for clients. The leaderships were moving
back, and brokers build their reports at different instants: the old leader no longer led, and the new one did not yet.
`safe-to-stop` would have refused exactly when a rolling restart asks it.

| Option | Result |
|---|---|
| Accept reports that disagree on the term | Not built: it also accepts a leader that has been cut off. |
| Poll up to three times and take each shard's best, unless a broker failed in between (chosen) | 0 of 28 status calls unhealthy during the return of leaderships |

Tests found two more false answers. A leader reported "settled" between planning a change and committing it. And a broker was
ready as soon as the third voter had been added; killing the leader then left no leader for good. hashicorp/raft refuses a
candidate that is not in the voter's own configuration, and the second voter had not stored the entry that added the third. Brokers
now report a digest of their configuration, and only voters with the latest one count.

## Discovery at scale

300 brokers with modeled groups and 700 gateways ran as real agents, with Raft on disk and loopback sockets, in one process on 8
cores of a busy host. Single runs:

| Version | Cold start to all ready | Leader killed: to the new leader; to settled | CPU time for that |
|---|---|---|---|
| Every node probes 3 seeds and 3 peers, from 20 ms | 15.7 s | 11.6 s; 16.1 s | 103 s |
| 2 peers, seeds rarely, and a wait of 10 ms per broker | 10.3 s | 1.9 s; 8.6 s | 17 s |

The second run also polled status once a second and not continuously, so not all of the gain is the backoff's. In the first, the
probes starved the election: one leader lost its lease before its first commit. Brokers need no fast retry, because the new
leader announces itself to them. The 1,000 idle agents used 0.33 cores in total.

## Other faults that tests found

- A gateway that found the leader before any broker had registered opened its session and never got a directory.
- A leader that had just lost its majority called the catalog available until its lease ended.
- A Raft dial that learned of a rebuilt catalog shut Raft down from one of Raft's own goroutines, and waited for itself.

## Start-up, repair and growth

Measured with `hivelane dev` under `hivelane verify --server` at 2,000 publishes/s, on one shared 32-core VM, in single runs:

| Cluster | Event | Result |
|---|---|---|
| 5 brokers | Start | Every node ready after 0.7 to 1.1 s |
| 5 brokers, 1 GB retained each | SIGKILL | Voters replaced after 3.7 to 4.5 s, messages copied after 6.6 to 8.8 s (three crashes) |
| The same | SIGKILL and restart | Ready after 9.1 s |
| 60 brokers on 20 machines | 10 brokers join within 2 s | One rebalance, finished 6.9 s after the first start |
| 70 brokers | SIGKILL; SIGKILL of the catalog's leader | Healthy after 4.6 s; after 5.8 s |
