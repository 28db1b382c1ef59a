# What a socket write costs, and what does not make it cheaper

## Problem

A hot topic needs one write per subscriber, so the cost of a write sets the fan-out time and the number of egress
cores. The question was how much of it is the system call, which io_uring can batch.

## Measurements

A throwaway C program wrote 1,000 bytes to each of N loopback sockets, which two other cores read. It alternated
between `send` and io_uring (batches of 32, `SINGLE_ISSUER` and `DEFER_TASKRUN`) in each round. The table has the
sender's median CPU time per socket in µs, for two runs on the shared development VM.

| Sockets | Readers | Congestion control | `send` | io_uring |
|---|---|---|---|---|
| 10,000 | sleep in epoll | BBR (the host's default) | 19.5, 22.0 | 18.9, 21.3 |
| 10,000 | sleep in epoll | CUBIC | 20.7, 21.7 | 20.0, 21.4 |
| 10,000 | sleep in epoll | Reno | 13.1, 21.6 | 11.5, 21.1 |
| 100 | sleep in epoll | BBR | 11.1, 10.1 | 11.4, 10.3 |
| 100 | poll every 200 µs | BBR | 8.6, 8.5 | 8.7, 8.5 |
| 100 | poll every 200 µs | CUBIC | 7.1, 7.7 | 7.3, 7.9 |

In the profile of the first row, the largest item is 30% for waking the reader. The rest is spread over the TCP stack,
in both directions: on loopback the sender's core also runs the receiver's side and processes its ACK. With 10,000
sockets their state no longer fits the cache. Entering the kernel is a few percent.

io_uring batches of 16 for client reads and writes were then built into the loop (commit fb68e46, removed in 964403b),
as was a choice of congestion control. `hivelane-bench` on an otherwise idle VM, with spinning, in ms; a star marks
2% or more of steal time:

| | Plain calls, BBR | io_uring | CUBIC |
|---|---|---|---|
| `backend.toml`, 0.2, 6 cores: p99 | 57*, 3.7, 4.0 | 4.6, 4.4, 59* | 4.7, 4.0, 287* |
| `surge.toml`, 0.02, 20 cores: p99 of the surge subscribers | 6.1*, 5.7, 11.5* | 6.4, 6.1, 37* | 92*, 6.2, 11.2* |

## Decision

Plain `sendto` and `recvfrom`, as raw system calls. io_uring saved about 3% with 10,000 sockets, nothing with 100,
and nothing end to end; container runtimes also often forbid it. The congestion control stays the operator's choice.

What does help is to make fewer writes (one per connection and iteration, and deferred acknowledgments), and not to
wake the reader, which spinning achieves between nodes. Both are in `flush-policy.md`.

Not measured: a real network card, where the receiver's half runs on another machine and the system call is therefore
a larger share. Zero-copy sends were not tried, since copying is 2% of a gateway's profile.

## Without waking the reader

A remote reader is not woken by the sender's core. Another C program wrote 1,000 bytes to each of 9,000 loopback sockets, and alternated between three kinds of readers
for 15 rounds. The table has the sender's median CPU time per write in µs, for four runs on the shared VM.

| Readers, on two other cores | |
|---|---|
| Sleep in epoll | 23.4, 26.5, 21.7, 26.9 |
| Spin on epoll | 12.8, 12.7, 12.4, 13.0 |
| Read after the round | 12.3, 12.8, 12.0, 12.6 |

The wake-up is half of the cost. The remaining 12 to 13 µs still include the receiver's half of TCP, which a network card's driver would replace; that was not measured.
The sizing rule uses 13 µs instead of 17. It leaves out the gateway's own code, TLS and the read of a PUBACK.
