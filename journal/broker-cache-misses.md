# The broker's cache misses

## Problem

The first whole version saturated at about 230,000 publishes/s on three brokers: over 4 µs per message and broker, where
the logic needs about 0.4 µs. `BenchmarkPublish` in `internal/broker` runs three brokers in one thread and reports their
time together. One topic cost 1,100 ns per message; 200,000 topics on 1,024 shards cost 11,100.

The design assumed that packets set the cost. On a broker they do not: consecutive frames belong to different shards, an
append touches about 30 cache lines behind 8 dependent pointers, and on this VM any access beyond the 1 MiB private cache
takes 200 to 500 ns (`state-machine.md`).

## Changes

Nanoseconds per message for three brokers, 200,000 topics, 200 proposals per read. Each pair ran at the same time or back
to back on the shared, busy development VM, so only the two numbers of one row compare.

| Change | Before | After | Kept |
|---|---|---|---|
| Walk each 16 KiB of frames three times before handling them, loading one level of pointers per pass | 11,145, 12,076 | 6,456, 6,063 | Yes |
| Transparent huge pages for the Go heap | 5,766, 5,853, 5,466 | 4,821, 4,912, 4,115 | Yes |
| No log read for the previous term; no second prefetch inside `Apply` | 5,404, 4,928, 4,821 | 4,500, 5,275, 4,341 | Yes, though within the noise: it is less work |
| Profile-guided optimization, from the benchmark's own profile | 4,539, 5,095, 5,917 | 4,178, 5,100, 5,529 | No: about 5%, for a binary profile in the repository and a rebuild of the standard library |
| 64 shards instead of 1,024 | 6,456 | 3,920 | No, see below |

With reads of 6 proposals the prefetch still gave 11,708 against 7,868. With a single topic it costs: 1,115 against 1,351.

The prefetch is only a hint, which is why it was chosen over applying entries in deferred batches: that would have
separated the applied index from the commit index in snapshots, compaction and reconfiguration.

Fewer shards help a small cluster: on real processes at 405,000 publishes/s, 128 shards had a p50 of 2.6 ms against 3.3
(one run each). The count is fixed for a cluster's life, though, and 60 brokers need about 1,024 to stay balanced, so the
default stays. `--shards` is there for a cluster that will never grow.

## A wrong lead

In the first profiles of real processes, 20 to 40% of a broker's time was the kernel clearing pages. That was the
hypervisor backing guest memory on first touch. After touching the VM's memory once, the same function took 1.2%.

## What is left

A profile at 450,000 publishes/s on three brokers is flat: prefetch instructions 12%, the look-ahead's own decoding and
hashing about 12%, copies 10%, the kernel's other work 17%, and nothing else above 3%. Three brokers saturate near
500,000 publishes/s. Not tried: one log arena per broker instead of one buffer per shard, which would turn 5 of the 30
lines into sequential writes but lets a stalled shard pin the arena.

## Second pass

A profile by source line, on real processes, showed misses that the look-ahead did not cover:

| Miss | Share of a node | Fix |
|---|---|---|
| `&page.topics[i]` through a pointer to an array: the compiler's nil check reads the array's first line | 1.1% | Slices instead |
| The producer's history of unresolved publishes | 1.3% | Two more stages, and a free list inside the histories |
| A filter counter beyond the prefetched line of the shard | 0.8% | Field order; the state machine is embedded |
| The tables' page lists | 0.8% | Loaded with the bucket |
| Pending entries of results, and subscribers | 1.4% | Prefetchers in ingress and egress |

Frames are now split once, and the tiers take turns stage by stage. The user share of the profile fell from 45 to 42%, less than
the sum, since the prefetch instructions then wait longer. `BenchmarkPublish` was too noisy on the shared VM to separate the two
builds (4,140, 3,986, 2,732 against 2,262, 2,825, 3,642 ns). A software pipeline, which prefetches three frames ahead of the one
being handled, was tried in a C probe: twice as fast as batches over 8 MiB, but no faster over 256 MiB or 2 GiB.
