# The I/O model: one epoll loop that cooperates with the Go runtime

## Problem

A node is one process, usually pinned to one core, so `GOMAXPROCS` is 1. Its event loop shares that processor with
the catalog, the admin port and TLS handshakes. The loop must wake fast, cost nothing when idle, and neither starve
the other goroutines nor wait for them. An idle connection has a budget of 2 KiB in the whole server.

"Probe" figures come from a throwaway echo server on this package, pinned to one core, with one client on another
core. They ran on the shared development VM (32 cores, AMD EPYC, Linux 7.3) under heavy steal time, so only their
CPU times and large differences mean anything. "Cluster" figures come from `hivelane-bench` on an otherwise idle
VM of the same type, in runs of 3 s. Variants alternated in both.

## How to wait

Server CPU time per message in µs, three probe runs each:

| Wait | One message per 200 µs | Per 1 ms | Per 20 ms |
|---|---|---|---|
| `epoll_wait` as an ordinary system call | 76, 72, 74 | 187, 189, 180 | 238, 438, 358 |
| A goroutine per connection | 52, 59, 55 | 106, 138, 119 | 318, 272, 241 |
| Always park on the epoll descriptor in the runtime's poller | 53, 57, 51 | 94, 100, 106 | 229, 385, 226 |
| Raw system call for 2 ms, then park | 57, 52, 65 | 72, 148, 123 | 157, 244, 214 |

The ordinary blocking call, which most Go event loops use, is the worst. From the runtime's source: with no idle
processor, the monitor thread (sysmon) takes the processor from a blocked call, hands it to another thread and goes
back to polling every 20 µs, all on the loop's core. The other three are within the noise of each other. The raw call
stayed for active loops because it needs one system call per wait where a park needs six, has microsecond timers,
and is what spinning builds on.

Two later corrections:

- **The 2 ms timeout was a wrong guess.** It expires before the next kernel tick (4 ms), so every wait reprograms the
  hardware timer twice, which traps to the hypervisor. With 10 ms, CPU per message at 2,000 messages/s fell from
  76, 81, 68, 67 to 71, 63, 58, 54 µs, and the median round trip by 8 to 11 µs. The limit is now 5 ms.
- **An idle loop must not wait directly at all.** Two heartbeats close together used to select the raw call, which
  keeps sysmon awake. Choosing by the load of the last 20 ms took an idle broker of `hivelane dev` from 407 to 527
  context switches per second to 215 to 251 (the catalog leader: from about 680 to 590).

Raw calls have a trap: they do not wake sysmon, and the runtime polls the network only from sysmon or when it has
nothing to run. A loop that is always busy would starve the admin port and the catalog. So it parks for an instant
every 4 ms. An HTTP request beside 5,000 messages/s took 1.2, 1.8 and 2.9 ms at the median.

**A bug on the way.** The runtime watches descriptors edge-triggered. Opening the outer epoll instance (the gate)
makes no edge if its ready list still has the entry from the last park, so a park with an event already pending
slept forever. The first run of the tests hung. A park now checks the gate after opening it, and
`TestEpollParkSeesEventThatPrecedesIt` covers it.

## epoll against goroutines

The goroutine model (`--io-model goroutines`, and the only one on macOS) waits for each socket on a goroutine and
leaves the reads and writes to the loop. On one core, doing them in the goroutines could add no parallelism.

| | epoll | Goroutines |
|---|---|---|
| Cluster, `backend.toml` at scale 0.2, no spinning: p50 in ms | 3.16, 2.31, 2.47 | 4.55, 4.29, 3.36 |
| The same: p99 in ms | 10.6, 5.2, 5.7 | 13.7, 11.9, 11.1 |
| Probe: heap and stack bytes per idle connection | 175 to 185 | 5,452 |

A second thread in one process lost as well ([threads.md](threads.md)), so a machine runs one node per core.

## Stalls during a connection storm

10,000 clients connected while another sent one message per millisecond. Its longest delay was 63, 45 and 48 ms.
When `accept` outgrows the descriptor table of a multi-threaded process, the kernel doubles the table and waits for an
RCU grace period. The loop now grows the table at start-up, with one `F_DUPFD`: 11, 20 and 6 ms, on a host whose own
pauses were about that long.

## What is left

A background goroutine that computes for a long time holds the only processor until the runtime preempts it. With one
that was busy for about a third of the time, in bursts of tens of milliseconds, the probe's p99 was 17 to 24 ms.
`GOMAXPROCS=2` on the same core gave 8.5 to 11 ms, but doubled the median (0.11 to 0.25 ms), so it is not the default.
Work beside the loop has to come in short pieces.
